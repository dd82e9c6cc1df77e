package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/venueclock"
)

// maxProblemCount keeps the list readable while hundreds of gateways are down. Each node's entry has all of its own.
const maxProblemCount = 20

// Health is what the hub knows of its own state.
type Health interface {
	// GetServingProblems returns why the hub cannot serve clients, or nothing.
	GetServingProblems() []string
	// GetStatus returns the status that the hub sends to the others.
	GetStatus() control.Status
}

// AddClusterOperations adds the state of the cluster and the hub's readiness.
func (s *Server) AddClusterOperations(health Health, clock *venueclock.Service) {
	Register(s, Operation{
		Route: "GET /readyz", ID: "getReadiness", Summary: "Check that this hub has caught up and has a leader and a synchronised clock",
		ContentType: plainTextType, IsPublic: true, IsServedDuringRecovery: true,
	}, func(context.Context, *struct{}) (*RawResponse, error) {
		if problems := health.GetServingProblems(); len(problems) > 0 {
			return nil, huma.Error503ServiceUnavailable(strings.Join(problems, "; "))
		}
		return &RawResponse{plainTextType, []byte("ready\n")}, nil
	})

	readCluster := func(statuses map[config.Name]control.NodeStatus) (cluster client.Cluster, err error) {
		// The hub's own status is current, and is known even while no voter is reachable.
		if statuses[s.env.Config.Name], err = control.NewNodeStatus(health.GetStatus()); err != nil {
			return cluster, fmt.Errorf("encode status: %w", err)
		}
		cluster = s.describeCluster(statuses)
		cluster.Clock = describeClock(clock.GetStatus())
		cluster.Alerts = s.listAlerts(&cluster)
		return cluster, nil
	}
	Register(s, Operation{
		Route: "GET /v1/cluster", ID: "getCluster", Summary: "Read the state of nodes, shards and the clock", IsServedDuringRecovery: true,
	}, func(ctx context.Context, _ *struct{}) (*Response[client.Cluster], error) {
		statuses, err := s.machine.Nodes.GetStatuses(ctx)
		if err != nil {
			return nil, err
		}
		cluster, err := readCluster(statuses)
		return NewResponse(cluster), err
	})
	s.scrapedMetrics.MustRegister(clusterCollector{s, readCluster})
}

func (s *Server) describeCluster(statuses map[config.Name]control.NodeStatus) client.Cluster {
	view := s.machine.GetView()
	cluster := client.Cluster{
		Hub:              string(s.env.Config.Name),
		Leader:           string(s.machine.GetLeader()),
		Event:            view.Event,
		ReportIntervalMS: view.ReportInterval.Milliseconds(),
		Mode:             modeNames[view.Mode],
		Evacuation:       s.describeEvacuation(statuses),
		Problems:         []string{},
	}
	members := slices.Concat(view.Hubs, view.Aggregators)
	if loaded := s.machine.LoadedVenue.Get(); loaded != nil {
		cluster.VenueVersion = loaded.Version
		for index := range loaded.Venue.Gateways {
			members = append(members, config.Member{Name: config.NewName(config.RoleGateway, index)})
		}
	} else {
		cluster.Problems = append(cluster.Problems, "no venue is loaded")
	}
	for _, member := range members {
		if view.IsRemoved(member.Name) {
			continue
		}
		node := describeNode(member, view.IsVoter(member.Name), statuses)
		cluster.Nodes = append(cluster.Nodes, node)
		for _, problem := range node.Problems {
			cluster.Problems = append(cluster.Problems, node.Name+": "+problem)
		}
	}
	cluster.Shards = describeShards(view.Shards, statuses)
	// Nodes do not report this during a change of leader, while each still names the old or the new one.
	if leaderless := slices.DeleteFunc(slices.Clone(cluster.Shards), func(shard client.Shard) bool { return shard.Leader != "" }); len(leaderless) > 0 {
		cluster.Problems = append(cluster.Problems, fmt.Sprintf("no leader for %d of %d shards", len(leaderless), len(cluster.Shards)))
	}
	if excess := len(cluster.Problems) - maxProblemCount; excess > 0 {
		cluster.Problems = append(cluster.Problems[:maxProblemCount], fmt.Sprintf("%d more problems", excess))
	}
	cluster.IsReady = len(cluster.Problems) == 0
	return cluster
}

func describeNode(member config.Member, isVoter bool, statuses map[config.Name]control.NodeStatus) client.Node {
	node := client.Node{Name: string(member.Name), Address: member.Address, IsVoter: isVoter}
	if member.APIAddress != "" {
		node.APIURL = member.APIURL()
	}
	status, isKnown := statuses[member.Name]
	if !isKnown {
		node.Problems = []string{"no status received"}
		return node
	}
	node.IsUp, node.StatusAgeMS, node.Problems, node.Details = status.IsUp(), new(status.Age.Milliseconds()), status.Problems, status.Details
	if !node.IsUp {
		node.Problems = []string{fmt.Sprintf("no status for %.0f s", status.Age.Seconds())}
	}
	return node
}

func describeShards(replicasByShard [][]config.Name, statuses map[config.Name]control.NodeStatus) []client.Shard {
	shards := make([]client.Shard, len(replicasByShard))
	for index, replicas := range replicasByShard {
		shard := &shards[index]
		shard.Index = index
		newestAge := control.StatusTimeout // After a change of leader, two recent statuses can claim the shard.
		for _, replica := range replicas {
			shard.Replicas = append(shard.Replicas, string(replica))
			if status := statuses[replica]; status.Age < newestAge && slices.Contains(status.LedShards, index) {
				shard.Leader, newestAge = string(replica), status.Age
			}
		}
	}
	return shards
}
