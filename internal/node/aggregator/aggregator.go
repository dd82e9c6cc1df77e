package aggregator

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/membership"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/internal/uplink/replica"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

// Details is an aggregator's entry in the cluster's status.
type Details struct {
	GatewayCount int           `json:"gateway_count"`
	Shards       []ShardStatus `json:"shards"`
}

// ShardStatus is one replica's view of its shard.
type ShardStatus struct {
	Shard int `json:"shard"`
	consensus.Status
}

// Run runs the aggregator of env until ctx ends or its stored data proves unusable. It needs no hub to count reports.
func Run(ctx context.Context, env *platform.Environment) error {
	endpoint, err := transport.Listen(env)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return runServices(ctx, env, endpoint, group) })
	return group.Wait()
}

// runServices registers every service before the endpoint accepts connections. It serves even
// after a failure to open the shards, because only the end of Serve closes the listener.
func runServices(ctx context.Context, env *platform.Environment, endpoint *transport.Endpoint, group *errgroup.Group) error {
	defer group.Go(func() error { return endpoint.Serve(ctx) })
	follower := control.NewFollower(env, endpoint)
	replicas, err := replica.Open(env, endpoint, follower.GetView)
	if err != nil {
		return err
	}
	server := ingest.NewServer(env, endpoint, replicas)
	ingest.ServeRelay(endpoint, follower.GetView)
	totals.Serve(endpoint, replicas)
	membership.Serve(endpoint, replicas.Host.GetGroups, membership.NewShardRebuilder(env.Clock.Wall))
	group.Go(func() error { return replicas.Run(ctx) })
	group.Go(func() error { return replicas.FollowShardMap(ctx, endpoint, follower.Changed) })
	group.Go(func() error { return server.Run(ctx) })
	group.Go(func() error {
		addThreads(ctx, server.GetGatewayCount)
		return nil
	})
	group.Go(func() error {
		return follower.Run(ctx, func() control.Status { return getStatus(replicas, server) })
	})
	return nil
}

func getStatus(replicas *replica.Set, server *ingest.Server) control.Status {
	var status control.Status
	details := Details{GatewayCount: server.GetGatewayCount()}
	for _, replica := range replicas.GetReplicas() {
		shard := ShardStatus{replica.GetShard(), replica.GetStatus()}
		details.Shards = append(details.Shards, shard)
		switch {
		case len(shard.MissingVoters) > 0:
			status.Problems = append(status.Problems, fmt.Sprintf("shard %d waits for %v", shard.Shard, shard.MissingVoters))
		case shard.IsBlocked:
			status.Problems = append(status.Problems, fmt.Sprintf("shard %d has too few voters with data; see serinth cluster recover", shard.Shard))
		case shard.Leader == "":
			status.Problems = append(status.Problems, fmt.Sprintf("shard %d has no leader", shard.Shard))
		case !shard.IsCaughtUp:
			status.Problems = append(status.Problems, fmt.Sprintf("shard %d is catching up", shard.Shard))
		case shard.IsLeader:
			status.LedShards = append(status.LedShards, shard.Shard)
		}
	}
	status.Details = details
	return status
}
