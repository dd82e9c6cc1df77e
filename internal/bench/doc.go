// Package bench measures the ingest path on real aggregator processes, with TLS, MACs and fsync.
//
// The load comes from the gateway's own forwarder, and the result is checked band by band against the
// generator's ledger. CPU time is that of the aggregator processes, user and system, from the operating system.
package bench
