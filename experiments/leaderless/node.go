package leaderless

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/platform"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/uplink/ingest"
	"github.com/serinth-live/serinth/internal/uplink/totals"
)

const nodeCount = 3

// node is one aggregator. It implements replica.Shards.
type node struct {
	env      *platform.Environment
	follower *control.Follower
	origin   uint64
	// segmentCount belongs to the goroutine that writes the log.
	segmentCount int

	mutex sync.Mutex
	replicaCore
	peers []*peer
	probe time.Duration
	// isCaughtUp becomes true once the node has synced all that both peers had when it connected to them.
	// An acknowledged entry may have been on this node's lost disk and only one other.
	isCaughtUp bool
	waiters    map[*waiter]struct{}
	// reachable has the bit of each aggregator index that answers in time.
	reachable     uint
	statusChanges *control.Value[struct{}]
}

// Run runs the aggregator of env until ctx ends.
func Run(ctx context.Context, env *platform.Environment) error {
	if count := len(env.Config.Cluster.Aggregators); count != nodeCount {
		return fmt.Errorf("cluster has %d aggregators, but leaderless replication needs %d", count, nodeCount)
	}
	n := &node{
		env: env, origin: rand.Uint64(), replicaCore: newReplicaCore(env.Config.Cluster.ShardCount),
		waiters: map[*waiter]struct{}{}, statusChanges: control.NewValue(struct{}{}),
	}
	if err := n.loadSegments(); err != nil {
		return err
	}
	endpoint, err := transport.Listen(env)
	if err != nil {
		return err
	}
	n.follower = control.NewFollower(env, endpoint)
	for _, member := range env.Config.Cluster.Aggregators {
		if member.Name != env.Config.Name {
			n.peers = append(n.peers, &peer{Member: member})
		}
	}
	server := ingest.NewServer(env, endpoint, n)
	totals.Serve(endpoint, n)
	endpoint.HandleStream(peerService, []config.Role{config.RoleAggregator}, n.servePeer)

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loadedCount := len(n.log)
	workers.Go(func() { n.writeLog(ctx, loadedCount) })
	workers.Go(func() { n.sendHeartbeats(ctx) })
	workers.Go(func() { _ = server.Run(ctx) })                         // It always returns nil.
	workers.Go(func() { _ = n.follower.Run(ctx, n.getClusterStatus) }) // So does this.
	for _, p := range n.peers {
		workers.Go(func() {
			endpoint.Maintain(ctx, p.Member, peerService, func(ctx context.Context, conn *transport.Conn) error { return n.feedPeer(ctx, p, conn) })
		})
	}
	return endpoint.Serve(ctx)
}

func (n *node) getClusterStatus() (status control.Status) {
	for shard := range n.GetShardCount() {
		if shardStatus := n.GetStatus(shard); shardStatus.Leader == "" {
			status.Problems = append(status.Problems, fmt.Sprintf("shard %d has no quorum or is catching up", shard))
		} else if shardStatus.IsLeader {
			status.LedShards = append(status.LedShards, shard)
		}
	}
	return status
}

func (n *node) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(heartbeatInterval / 2)
	defer ticker.Stop()
	for tick := 0; ; tick++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			n.update(func() {
				if tick%2 == 0 {
					n.startProbe()
				}
			})
		}
	}
}

// startProbe requires the mutex.
func (n *node) startProbe() time.Duration {
	n.probe = max(n.probe+1, n.env.Clock.Now())
	return n.probe
}

type waiter struct {
	condition func() bool
	isMet     chan struct{}
}

// update runs change under the mutex, applies what has become stable, and wakes the waiters whose conditions hold.
func (n *node) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	first, second := n.peers[0], n.peers[1]
	n.applyStable(first.Synced, second.Synced)
	n.isCaughtUp = n.isCaughtUp || first.initial != nil && second.initial != nil && n.synced.covers(first.initial) && n.synced.covers(second.initial)
	n.updateReachable()
	for w := range n.waiters {
		if w.condition() {
			close(w.isMet)
			delete(n.waiters, w)
		}
	}
}

// waitUntil returns nil once condition has returned true. It runs under the mutex, on any goroutine, and never after that.
func (n *node) waitUntil(ctx context.Context, condition func() bool) error {
	w := &waiter{condition, make(chan struct{})}
	n.update(func() { n.waiters[w] = struct{}{} })
	select {
	case <-w.isMet:
		return nil
	case <-ctx.Done():
		n.update(func() { delete(n.waiters, w) })
		return context.Cause(ctx)
	}
}
