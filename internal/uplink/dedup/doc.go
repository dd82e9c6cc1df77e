// Package dedup counts each report of a band exactly once. It has no I/O, goroutines or locks.
//
// [State] is the replicated state machine of one shard. It holds the duplicate detection state
// and the totals together, so no crash can separate them. Applying a report is idempotent:
// a sequence window decides whether it is new, and its cumulative shake count merges by maximum.
// Nothing expires by time. A report that the window can no longer judge is refused, never
// acknowledged as a duplicate.
//
// [Filter] runs on a shard's leader, in front of the log. It verifies MACs and keeps most
// duplicates out of the log. It is only a cache: a duplicate that it misses is applied, and adds nothing.
// Every copy receives the [Verdict] that [State.Apply] gave to a byte-identical report.
package dedup
