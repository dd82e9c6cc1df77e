package forward

// Outcome is a stage in the life of a copy. Every copy is Heard, and later has exactly one of the others.
type Outcome uint8

// The outcomes of a copy.
const (
	// Heard means that the radio delivered the copy.
	Heard Outcome = iota
	// Acknowledged means that an aggregator has confirmed that the report is counted and durable.
	Acknowledged
	// Refused means that an aggregator gave a final refusal.
	Refused
	// Dropped means that the copy was discarded because the queue was full.
	Dropped

	outcomeCount
)

// Observer is told of every copy's outcomes.
type Observer interface {
	// Observe borrows reports, a concatenation of whole reports. It is called with the
	// forwarder's lock held, so it must neither block nor call the forwarder.
	Observe(outcome Outcome, reports []byte)
}

// Status counts the copies of this run of the gateway.
type Status struct {
	Heard        uint64 `json:"heard"`
	Acknowledged uint64 `json:"acknowledged"`
	// Refused includes Malformed.
	Refused uint64 `json:"refused"`
	// Malformed counts packets that do not have the size of a report. An [Observer] never sees them.
	Malformed uint64 `json:"malformed"`
	Dropped   uint64 `json:"dropped"`
	// Queued includes the copies in flight.
	Queued int `json:"queued"`
	// OldestQueuedMs is the age of the oldest queued copy. Deferred acknowledgements make up to 300 ms normal.
	OldestQueuedMs int64 `json:"oldest_queued_ms"`
	// Resent counts each return of a copy in flight to the queue.
	Resent uint64 `json:"resent"`
	// UnroutedShards is the number of shards without a leader to which the gateway is connected.
	UnroutedShards int `json:"unrouted_shards"`
}
