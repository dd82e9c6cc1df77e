package replica

import (
	"errors"
	"fmt"
	"sync"

	"github.com/serinth-live/serinth/internal/consensus"
	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// Replica is one shard on one aggregator. It implements [consensus.StateMachine].
type Replica struct {
	*consensus.Group
	set *Set

	mutex sync.RWMutex
	state *dedup.State
	// failure is set by an entry that cannot be read. From then on the state is incomplete, and nothing may use it.
	failure error
}

// GetShard returns the replica's shard, which is also the ID of its group.
func (r *Replica) GetShard() int { return int(r.ID()) }

// Apply returns an error, or else the verdicts of the entry's reports.
func (r *Replica) Apply(index uint64, entry []byte) any {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure != nil {
		return r.failure
	}
	verdicts, err := r.state.Apply(entry)
	if errors.Is(err, dedup.ErrUnreadableEntry) {
		r.failure = fmt.Errorf("shard %d, index %d: %w", r.GetShard(), index, err)
		r.set.fail(r.failure)
	}
	if err != nil {
		return err
	}
	return verdicts
}

// Snapshot implements [consensus.StateMachine].
func (r *Replica) Snapshot() ([]byte, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.failure != nil {
		return nil, r.failure
	}
	return r.state.EncodeSnapshot()
}

// Restore implements [consensus.StateMachine].
func (r *Replica) Restore(data []byte) error {
	state, err := dedup.DecodeSnapshot(data)
	if err != nil {
		return fmt.Errorf("shard %d: %w", r.GetShard(), err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state = state
	return nil
}

// ObserveStatus implements [consensus.StatusObserver].
func (r *Replica) ObserveStatus(consensus.Status) { r.set.statusChanges.Set(struct{}{}) }
