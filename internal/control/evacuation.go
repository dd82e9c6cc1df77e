package control

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// evacuationOrigin is the wall time of version 0.
var evacuationOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// maxEndedIDCount is how many ended evacuations a node remembers.
const maxEndedIDCount = 64

// Evacuation is the state of the evacuation look. It is not in the control log, because it must work
// without a quorum: nodes exchange it on their view streams and merge what they hear.
type Evacuation struct {
	// Version orders the states, as it does at bands. Of two with the same version, the one that is on wins.
	Version uint32 `json:"version"`
	IsOn    bool   `json:"on"`
	// ID identifies the request that started the evacuation. Its release keeps it.
	ID string `json:"id"`
}

// merge returns the state that prevails. States are totally ordered, so all nodes converge.
func (e Evacuation) merge(other Evacuation) Evacuation {
	switch {
	case e.Version != other.Version:
		if e.Version > other.Version {
			return e
		}
	case e.IsOn != other.IsOn:
		if e.IsOn {
			return e
		}
	case e.ID > other.ID:
		return e
	}
	return other
}

// EvacuationLatch is one node's copy of the [Evacuation].
type EvacuationLatch struct {
	Watchable[Evacuation]
	mutex sync.Mutex // Serialises the writers of value, and guards endedIDs.
	value *Value[Evacuation]
	// endedIDs lists the evacuations that were released, or replaced by a start at this node, oldest first. It is not stored.
	endedIDs []string
}

func newEvacuationLatch() *EvacuationLatch {
	value := NewValue(Evacuation{})
	return &EvacuationLatch{Watchable: value, value: value}
}

func (l *EvacuationLatch) update(change func(Evacuation) Evacuation) Evacuation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := change(l.value.Get())
	if next != l.value.Get() {
		l.value.Set(next)
	}
	if !next.IsOn {
		l.addEndedID(next.ID)
	}
	return next
}

// addEndedID needs the mutex.
func (l *EvacuationLatch) addEndedID(id string) {
	if id != "" && !slices.Contains(l.endedIDs, id) {
		l.endedIDs = append(l.endedIDs[max(0, len(l.endedIDs)+1-maxEndedIDCount):], id)
	}
}

func (l *EvacuationLatch) getHistory() evacuationHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return evacuationHistory{l.value.Get(), slices.Clone(l.endedIDs)}
}

func (l *EvacuationLatch) mergeHistory(other evacuationHistory) {
	l.update(func(current Evacuation) Evacuation {
		for _, id := range other.EndedIDs {
			l.addEndedID(id)
		}
		return other.State.merge(current)
	})
}

func (l *EvacuationLatch) merge(other Evacuation) {
	l.update(other.merge)
}

// NewEvacuationID returns the ID of the request with idempotencyKey, or a random one if that is empty.
func NewEvacuationID(idempotencyKey string) string {
	return string(newDigest([]byte(cmp.Or(idempotencyKey, rand.Text()))))
}

// Start turns the evacuation on, unless the current state already belongs to id or that evacuation has ended.
//
// The version is at least the wall time in seconds, so that it prevails even if this hub has missed or
// lost earlier states. It is at least two above the known one, so that it also prevails over that one's release.
func (l *EvacuationLatch) Start(id string, now time.Time) Evacuation {
	seconds := uint32(min(max(now.Sub(evacuationOrigin).Seconds(), 0), math.MaxInt32))
	return l.update(func(current Evacuation) Evacuation {
		if current.ID == id || slices.Contains(l.endedIDs, id) {
			return current
		}
		l.addEndedID(current.ID)
		return Evacuation{Version: max(current.Version+2, seconds), IsOn: true, ID: id}
	})
}

// Release turns off the evacuation with id. The version rises by
// only one, so a release that was delayed or made on an isolated hub never ends a later evacuation.
func (l *EvacuationLatch) Release(id string) (Evacuation, error) {
	state := l.update(func(current Evacuation) Evacuation {
		if current.IsOn && id == current.ID {
			current.Version, current.IsOn = current.Version+1, false
		}
		return current
	})
	if state.IsOn {
		return state, Reject(fmt.Errorf("%w: evacuation %s is in effect, not %.40q", ErrConflict, state.ID, id))
	}
	return state, nil
}
