// Package replica runs an aggregator's shards: one [dedup.State] for each Raft group of a [consensus.Host].
//
// Only the host's goroutine changes a state. Other goroutines read it under a lock, and only after a read barrier,
// so a replica that is cut off or has not caught up answers nothing.
package replica
