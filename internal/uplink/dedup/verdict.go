package dedup

import "fmt"

// Verdict is the answer to one copy of a report. Its values are part of the ingest protocol.
type Verdict uint8

// VerdictBadMAC and all higher values are final refusals.
const (
	// VerdictAcknowledged means that the report is counted and durable, through this copy or an earlier one.
	VerdictAcknowledged Verdict = iota
	// VerdictRetryLater means that the aggregator is overloaded or does not know the outcome.
	VerdictRetryLater
	// VerdictNotLeader means that the aggregator does not lead the shard.
	VerdictNotLeader
	// VerdictBadMAC means that the report is not authentic.
	VerdictBadMAC
	// VerdictWrongShard means that the band belongs to another shard.
	VerdictWrongShard
	// VerdictBelowWindow means that the sequence number is WindowSize or more below the boot's highest.
	VerdictBelowWindow
	// VerdictOldBoot means that the boot is older than the RetainedBootCount newest ones.
	VerdictOldBoot
	// VerdictClosedEvent means that the report's event does not accept reports.
	VerdictClosedEvent

	// VerdictCount is the number of defined verdicts.
	VerdictCount
)

var verdictNames = [VerdictCount]string{
	"acknowledged", "retry_later", "not_leader", "bad_mac", "wrong_shard", "below_window", "old_boot", "closed_event",
}

// String returns the name of v in metrics.
func (v Verdict) String() string {
	if v >= VerdictCount {
		return fmt.Sprintf("verdict_%d", uint8(v))
	}
	return verdictNames[v]
}

// IsRetryable reports whether the gateway must send the copy again.
func (v Verdict) IsRetryable() bool { return v == VerdictRetryLater || v == VerdictNotLeader }

// GetShard returns the shard of a band. The mixing function (MurmurHash3's 32-bit finaliser) spreads
// serials evenly whatever their pattern. Changing it would orphan all stored state.
func GetShard(bandID uint32, shardCount int) int {
	hash := (bandID ^ bandID>>16) * 0x85ebca6b
	hash = (hash ^ hash>>13) * 0xc2b2ae35
	hash ^= hash >> 16
	return int(uint64(hash) * uint64(shardCount) >> 32)
}
