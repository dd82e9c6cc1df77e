// Package ingest is the aggregator's side of the uplink, and the protocol between gateways and aggregators.
//
// A [Server] passes each batch through its shard's [dedup.Filter], proposes the distinct reports to the shard's log,
// and answers a copy only with the verdict of applying its report. An acknowledgement therefore
// implies that a majority of replicas has synced the report, and that it is in the totals.
//
// A shard has at most one entry in flight, and all shards of a node propose together, which shares one fsync.
// Memory is bounded by each connection's credit and by each filter's capacity. Beyond either,
// copies get [dedup.VerdictRetryLater] and stay in the gateway's queue.
package ingest
