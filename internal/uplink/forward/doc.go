// Package forward is the gateway's side of the uplink. It queues the copies of reports that
// the radio hears, sends them to the leaders of their shards in batches, and keeps each one
// until it is acknowledged, finally refused, or dropped from the full queue. At every instant
//
//	heard = acknowledged + refused + dropped + queued.
//
// A gateway is connected to every aggregator, and each aggregator announces the shards that it leads.
// The announcement with the highest term wins, so unanswered batches move to a new leader as soon as
// it is elected, without a timeout. Sending a copy twice is always safe.
//
// The router is the core, without I/O or a clock. [Forwarder] is its shell.
package forward
