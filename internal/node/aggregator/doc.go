// Package aggregator runs an aggregator: it wires the shard replicas to the gateways' ingest streams,
// to the hubs' reads, and to the cluster view.
package aggregator
