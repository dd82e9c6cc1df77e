package leaderless

import (
	"maps"
	"time"

	"github.com/serinth-live/serinth/internal/uplink/dedup"
)

// quorumSize is the number of nodes that must have synced an entry before any applies it.
const quorumSize = 2

// entry is one proposal. Its origin is one run of one node, so a node that lost its disk cannot reuse a number.
type entry struct {
	_        struct{} `cbor:",toarray"`
	Origin   uint64
	Sequence uint64
	Shard    int
	Data     []byte
}

// vector holds the highest sequence number of each origin. Every set of entries here is a prefix for each origin.
type vector map[uint64]uint64

func (v vector) contains(e entry) bool { return v[e.Origin] >= e.Sequence }

func (v vector) isNext(e entry) bool { return v[e.Origin]+1 == e.Sequence }

func (v vector) covers(other vector) bool {
	for origin, sequence := range other {
		if v[origin] < sequence {
			return false
		}
	}
	return true
}

type loggedEntry struct {
	entry
	receivedAt time.Duration
	// done is set in the entries that this run of the node proposed.
	done func(result any, err error)
}

// replicaCore is the log, in order of arrival, and the states of all shards.
type replicaCore struct {
	log                       []loggedEntry
	received, synced, applied vector
	// Every entry before firstUnapplied is applied.
	firstUnapplied int
	states         []*dedup.State
}

func newReplicaCore(shardCount int) replicaCore {
	core := replicaCore{received: vector{}, synced: vector{}, applied: vector{}}
	for range shardCount {
		core.states = append(core.states, dedup.NewState())
	}
	return core
}

// addEntry ignores a duplicate, and an entry after a gap, which a peer will send again.
func (c *replicaCore) addEntry(added loggedEntry) {
	if c.received.isNext(added.entry) && added.Shard >= 0 && added.Shard < len(c.states) {
		c.log = append(c.log, added)
		c.received[added.Origin] = added.Sequence
	}
}

func (c *replicaCore) markSynced(entries []loggedEntry) {
	c.synced = maps.Clone(c.synced) // Messages and barriers share the previous one.
	for _, synced := range entries {
		c.synced[synced.Origin] = synced.Sequence
	}
}

// applyStable applies the entries that a quorum has synced, given what the peers have.
func (c *replicaCore) applyStable(peersSynced ...vector) {
	for _, pending := range c.log[c.firstUnapplied:] {
		copyCount := 0
		for _, synced := range append(peersSynced, c.synced) {
			if synced.contains(pending.entry) {
				copyCount++
			}
		}
		if copyCount < quorumSize || !c.applied.isNext(pending.entry) {
			continue
		}
		c.applied[pending.Origin] = pending.Sequence
		verdicts, err := c.states[pending.Shard].Apply(pending.Data)
		if pending.done != nil && err != nil {
			pending.done(err, nil)
		} else if pending.done != nil {
			pending.done(verdicts, nil)
		}
	}
	for c.firstUnapplied < len(c.log) && c.applied.contains(c.log[c.firstUnapplied].entry) {
		c.firstUnapplied++
	}
}
