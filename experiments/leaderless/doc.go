// Package leaderless is an aggregator that replicates its shards without a leader. It is not the default.
//
// Any aggregator accepts reports and numbers its own entries. Every node stores every entry, relays those that
// a peer lacks, and applies an entry once two of the three nodes have synced it. Nodes apply the entries of
// different origins in different orders, and rely on counting being commutative. A read waits until the node
// has applied all that it and one peer had synced, which makes totals monotonic across nodes.
//
// Gain: no election, so a failure delays totals only by its detection.
// Why it is off: section totals, contests and refusals depend on the order of entries, so replicas can disagree
// for good. It also needs exactly three aggregators, and never compacts its log.
// Use it only to repeat the comparison in journal/raft-or-leaderless.md:
//
//	go build -tags leaderless ./cmd/serinth
package leaderless
