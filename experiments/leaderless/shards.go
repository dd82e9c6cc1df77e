package leaderless

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// updateReachable requires the mutex.
func (n *node) updateReachable() {
	var reachable uint
	if n.isCaughtUp {
		reachable = 1 << n.env.Config.Name.Index()
		for _, p := range n.peers {
			if p.IsCaughtUp && n.env.Clock.Now()-p.Probe < suspicionTimeout {
				reachable |= 1 << p.Name.Index()
			}
		}
	}
	if reachable != n.reachable {
		n.reachable = reachable
		n.statusChanges.Set(struct{}{})
	}
}

// GetStatus names as the leader the first reachable node in the shard's order of preference. That only steers
// a report's copies to one filter; two nodes may both claim a shard. A substitute's claim has the higher term.
func (n *node) GetStatus(shard int) (status consensus.Status) {
	if shard < 0 || shard >= len(n.states) {
		return status
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status.IsCaughtUp = n.isCaughtUp
	for rank, name := range n.follower.GetView().Shards[shard] {
		if bits.OnesCount(n.reachable) >= quorumSize && n.reachable&(1<<name.Index()) != 0 {
			status.Term, status.Leader, status.IsLeader = uint64(rank+1), name, name == n.env.Config.Name
			break
		}
	}
	return status
}

func (n *node) GetShardCount() int { return len(n.states) }

func (n *node) GetCurrentEvent() uint32 { return n.follower.GetView().Event }

func (n *node) StatusChanged() <-chan struct{} { return n.statusChanges.Changed() }

func (n *node) Propose(proposals ...consensus.Proposal) {
	n.update(func() {
		for _, proposal := range proposals {
			proposed := entry{Origin: n.origin, Sequence: n.received[n.origin] + 1, Shard: int(proposal.Group), Data: slices.Clone(proposal.Data)}
			n.addEntry(loggedEntry{proposed, n.env.Clock.Now(), proposal.Done})
		}
	})
}

// ReadBarrier relies on every entry that any node has applied being synced by this node or by the peer that answers.
func (n *node) ReadBarrier(ctx context.Context, _ []int) error {
	var probe time.Duration
	var ownSynced vector
	n.update(func() { probe, ownSynced = n.startProbe(), n.synced })
	peersSynced := make([]vector, len(n.peers))
	return n.waitUntil(ctx, func() bool {
		for index, p := range n.peers {
			if peersSynced[index] == nil && p.IsCaughtUp && p.Probe >= probe {
				peersSynced[index] = p.Synced
			}
		}
		return n.applied.covers(ownSynced) && slices.ContainsFunc(peersSynced, func(synced vector) bool { return synced != nil && n.applied.covers(synced) })
	})
}

func (n *node) ReadLocal(shard int, read func(*dedup.State)) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	read(n.states[shard])
	return nil
}
