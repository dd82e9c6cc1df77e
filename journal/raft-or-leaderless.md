# Raft for each shard, or merging without a leader

## Problem

A failure of a shard's leader stalls its totals for an election. Counting looks commutative, so a design without a leader should not stall at all.

## The rival

`experiments/leaderless` sits behind the same ingest and totals services, so it runs under the same checker.
Any node accepts reports and numbers its own entries; an entry is applied once two of three nodes have synced it.

It differs from the first sketch in two ways. Gateways do not hedge: a node claims a shard when the preferred one has not answered for 100 ms, which needed no change at the gateway.
And totals need no max-register: a read waits for what its node and one peer have synced, which is monotonic by quorum intersection.

## Measured

The arena at four times its report rate, with twelve faults in turn at the aggregators, alternately, three runs each, on a shared machine.
No run of either violated a promise. Worst lag in ms:

| Fault | Raft | Leaderless |
|---|---|---|
| Kill, disk kept | 100, 130, 120 | 130, 165, 122 |
| Kill, disk empty | 141, 95, 96 | 122, 181, 133 |
| Kill, disk stale | 115, 108, 114 | 118, 186, 101 |
| Kill, disk corrupt | 138, 139, 167 | 120, 161, 118 |
| Power loss | 124, 135, 111 | 171, 145, 97 |
| Pause | 250, 277, 168 | 119, 120, 105 |
| Partition | 145, 254, 271 | 111, 81, 111 |
| Partition, one way | 244, 261, 335 | 116, 121, 88 |
| Link delay of 800 ms | 204, 103, 186 | 100, 151, 124 |
| Link with 10% loss | **579, 773, 794** | 173, 177, 128 |
| Slow disk | 239, 118, 113 | 102, 102, 276 |
| Full disk | 115, 127, 114 | 105, 103, 99 |
| p99 of the run | 176, 224, 174 | 118, 136, 120 |

| | Raft | Leaderless |
|---|---|---|
| Aggregators' CPU in those 72 s | 36.2, 29.5, 30.8 s | 40.6, 38.3, 33.1 s |
| Largest aggregator | 137, 177, 127 MiB | 303, 307, 331 MiB, and growing: it has no compaction |
| `bench ingest`, million copies per CPU-second | 4.12, 4.45, 4.03 | 4.29, 4.10, 4.22 |
| Return with an old or empty disk | Probes all voters, raises the term, and withholds votes until it has caught up | Takes a new origin and fetches what both peers have. There are no votes to protect |
| Lines without tests | About 4300 on top of etcd's library, shared with the control log | About 650, without compaction, snapshots or membership |

I had guessed that the rival would win most on kills. It wins nothing there, because a closed connection starts Raft's election at once.
It wins where a node is silent or flaky, since a wrong suspicion costs it nothing and it can afford a short timeout. It also passed
all twelve faults on its first run, and its recovery rule is one line. I had expected neither.

## Why Raft stays

Only the raw shake total is really commutative. `TestReplicasDisagreeWhenOrderMatters` gives two replicas the same entries in two orders:

| Case | One order | The other |
|---|---|---|
| Two reports 256 sequence numbers apart | 2 reports | 1, although the other node acknowledged both |
| A report and a change of binding | The shakes are in the old section | In the new one |
| Two reports around a contest's end | 30 shakes score | 15 |

The replicas then differ for good, and totals step back whenever a hub changes replica. The scenario did not provoke this, because it has no rebinding or contest,
and its outages are shorter than a busy band's window. Each case has a repair: exact sets of sequence numbers in place of windows, and bindings and scores recomputed by time from
retained reports. Each makes the state grow with the show's length, and compaction would have to merge such states.

A wrong answer outranks 150 ms during a pause, and the control log needs Raft in any case. The price is the lossy link, which misses the 500 ms target.
