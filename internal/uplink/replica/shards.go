package replica

import (
	"context"
	"fmt"

	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// Shards is what an aggregator's services need of its replicated shards. [Set] implements it.
type Shards interface {
	// GetShardCount returns the number of shards in the cluster.
	GetShardCount() int
	// GetCurrentEvent returns the newest event that the node has heard of, or 0.
	GetCurrentEvent() uint32
	// GetStatus returns the zero status for a shard of which the node has no replica.
	GetStatus(shard int) consensus.Status
	// StatusChanged returns a channel that is closed at the next change of any status.
	StatusChanged() <-chan struct{}
	// Propose is [consensus.Host.Propose], with shards as groups. A result is an error or the entry's verdicts.
	Propose(proposals ...consensus.Proposal)
	// ReadBarrier returns nil once each of shards has applied everything that was committed before the call.
	ReadBarrier(ctx context.Context, shards []int) error
	// ReadLocal calls read with the shard's state, which it borrows and must not change.
	// The result is linearizable only after ReadBarrier.
	ReadLocal(shard int, read func(*dedup.State)) error
}

// Submit returns once command is applied, with its rejection if it has one. Only the shard's leader accepts it.
func Submit(ctx context.Context, shards Shards, shard int, command dedup.Command) error {
	entry, err := dedup.EncodeCommand(shards.GetCurrentEvent(), command)
	if err != nil {
		return err
	}
	outcome := make(chan error, 1)
	shards.Propose(consensus.Proposal{Group: consensus.GroupID(shard), Data: entry, Done: func(result any, err error) {
		if rejection, isRejected := result.(error); isRejected {
			err = rejection
		}
		outcome <- err
	}})
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return fmt.Errorf("wait for shard %d to commit: %w", shard, ctx.Err())
	}
}

// GetShardCount implements [Shards].
func (s *Set) GetShardCount() int { return len(s.replicas) }

// GetCurrentEvent implements [Shards].
func (s *Set) GetCurrentEvent() uint32 { return s.getView().Event }

// GetStatus implements [Shards].
func (s *Set) GetStatus(shard int) consensus.Status {
	if replica := s.GetReplica(shard); replica != nil {
		return replica.GetStatus()
	}
	return consensus.Status{}
}

// StatusChanged implements [Shards].
func (s *Set) StatusChanged() <-chan struct{} { return s.statusChanges.Changed() }

// Propose implements [Shards].
func (s *Set) Propose(proposals ...consensus.Proposal) { s.Host.Propose(proposals...) }

// ReadBarrier implements [Shards].
func (s *Set) ReadBarrier(ctx context.Context, shards []int) error {
	groupIDs := make([]consensus.GroupID, len(shards))
	for index, shard := range shards {
		groupIDs[index] = consensus.GroupID(shard)
	}
	return s.Host.ReadBarrier(ctx, groupIDs...)
}

// ReadLocal implements [Shards]. A replica that was removed and added again since the barrier has either
// not caught up, or has caught up with a later state.
func (s *Set) ReadLocal(shard int, read func(*dedup.State)) error {
	replica := s.GetReplica(shard)
	if replica == nil || !replica.GetStatus().IsCaughtUp {
		return fmt.Errorf("shard %d is not here or has not caught up", shard)
	}
	replica.mutex.RLock()
	defer replica.mutex.RUnlock()
	if replica.failure == nil {
		read(replica.state)
	}
	return replica.failure
}
