// Package totals connects hubs to the shards: it reads totals, leaderboards and bands, and writes bindings.
//
// Every read is linearizable on each shard, so a total that one hub has shown is never lower in
// a later read on any hub. A shard without a quorum makes the read fail with [ErrUnavailable];
// it is never left out of a sum. Any replica can answer. The [Client] asks the last known leader first,
// with one request for each aggregator, and asks the next replica too if the answer is slow.
package totals
