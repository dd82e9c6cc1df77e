package control

import "encoding/json"

// How many outcomes are remembered. The hubs' own commands have a separate table,
// so that they never evict an operator's key.
const (
	MaxIdempotencyKeyCount = 50_000
	maxInternalKeyCount    = 4096
	// maxOutcomeSize bounds the results in one table, in bytes. A cue's result can have 64 KiB.
	maxOutcomeSize = 16 << 20
)

// outcome is the recorded result of the first command with a key.
type outcome struct {
	Key         digest          `json:"key"`
	Fingerprint digest          `json:"fingerprint"`
	Result      json.RawMessage `json:"result,omitempty"`
	Rejection   *RejectionError `json:"rejection,omitempty"`
}

func (o *outcome) getSize() int {
	if o.Rejection != nil {
		return len(o.Rejection.Message)
	}
	return len(o.Result)
}

// outcomeTable remembers the newest outcomes. It evicts by count and size, never by time, so replicas agree.
type outcomeTable struct {
	capacity int
	size     int
	ordered  []*outcome
	byKey    map[digest]*outcome
}

func newOutcomeTable(capacity int, outcomes []*outcome) *outcomeTable {
	t := &outcomeTable{capacity: capacity, byKey: map[digest]*outcome{}}
	for _, o := range outcomes {
		t.add(o)
	}
	return t
}

func (t *outcomeTable) add(o *outcome) {
	for t.size += o.getSize(); len(t.ordered) == t.capacity || len(t.ordered) > 0 && t.size > maxOutcomeSize; {
		t.size -= t.ordered[0].getSize()
		delete(t.byKey, t.ordered[0].Key)
		t.ordered[0], t.ordered = nil, t.ordered[1:]
	}
	t.ordered = append(t.ordered, o)
	t.byKey[o.Key] = o
}
