# Congestion collapse after a power cut

## Problem

The audit cut the power of all three hub machines for 6 s, with their links capped at 250 Mbit/s, and the shards did not recover ([promise-check.md](promise-check.md), finding 13).
The simulator's links have delay and loss but no bandwidth, so no run on one machine had shown it.

I reproduced it with `sim node` in five network namespaces, and `tc tbf` with a queue of 100 ms on both directions of each hub machine's link. The kernel had no `netem`,
so the links had no delay, and TCP used BBR. The load is the arena at four times its report rate: 0.8 million copies a second, or 83 Mbit/s into each machine, and 113 with one down.
The outage is a `SIGKILL`. Up to three runs shared a busy machine, so small differences below are noise.

Credit bounds memory, not the network's queue. Forty gateways with 16,384 copies each may have 21 MB in flight to one aggregator, which is 670 ms at 250 Mbit/s. Raft's two connections
compete with those forty, and a follower forgets its leader after 140 ms. Each election sends the unanswered batches again, at once, so the link never empties.

## Decision

While a shard's backlog has a copy older than 1.5 s, the gateway keeps at most a 32nd of the link's credit of it in flight. For the arena that is 512 copies, or 21 ms at 250 Mbit/s
for all gateways together. A fixed window needs no estimate of the bandwidth, because verdicts release it. The batches are urgent, since a deferred acknowledgement would hold the window for 250 ms.

The age separates the two cases. A failover leaves a backlog of under a second, which goes at once, as before. If that burst does congest a link, the backlog grows old and is then paced.
The cost is a slower recovery on a fast network: by calculation, a gateway's full queue now needs over 4 s.

## Options

All three machines are down for 6 s, and the gateways then hold 5.2 million copies. Times count from the restart, and are up to about 5 s late, as the metrics are. Six elections is the minimum.

| Variant | 250 Mbit/s | 150 Mbit/s | 110 Mbit/s |
|---|---|---|---|
| Before | Queues full after 27 s; 27 elections, 18 million copies resent, reads fail | The same; 26 elections | Not run |
| Timeouts 2 s longer and no handovers after repeated elections | Queues full after 31 s; 16 elections, 20 million resent | Not run | Not run |
| **Fixed window for an old backlog** | Drained in 15 s; 11 elections, 0.13 million resent, reads under 100 ms | Drained in 19 and 31 s; 6 and 40 elections | No recovery |
| Both of the above | On twelve machines: drained in 14 s; 8 elections | Drained in 19 to 23 s in four runs, one with Reno; 6 to 14 elections | No recovery |
| Adaptive window for fresh copies too | Drained in 19 s; 6 elections | Half drained after 31 s; 8 elections | 6 elections and reads under 200 ms, but copies still dropped after 35 s |

**Longer timeouts** were committed first, and then removed. Alone they cured nothing. With the window they may have saved elections, but no time: after two machines were killed at 200 Mbit/s,
the queues drained in 19 and 23 s with them, and in 15 and 27 s without. Once triggered, they delayed a real failover by 2 s, and kept an overloaded leader from handing over.

**The adaptive window** grew by 128 copies in each round trip, and shrank by a quarter when a verdict took 40 ms more than twice the shortest. It was the only variant that kept its leaders at 110 Mbit/s.
But it drained more slowly elsewhere, and at 250 Mbit/s it logged over 40% more reports. My explanation is that it delays each gateway's fresh copies by a different time, so they miss the duplicate filter.
It also cannot tell a queue from a slow disk or a starved CPU, and would hold back fresh copies for those.
It is kept in `forward/window.go`, behind the build tag `adaptivewindow`, with the logic that was measured above. In the router tests' model of a link of 70 Mbit/s under 82 Mbit/s of fresh copies,
the longest queue is 2.3 s with the fixed window and 154 ms with the adaptive one. Draining an outage at 150 Mbit/s, it reaches 116 ms, above the 100 ms that the fixed window's test allows.

I did not build the other candidates: fewer Raft bytes in flight for each peer, and a separate stream for heartbeats. The megabytes in Raft's sockets were an effect of the gateways' burst,
and a second stream would wait in the same queue of the switch.

## What remains

Fresh copies have no congestion control beyond credit. If one machine comes to lead more shards than its link can carry, it is slow, hands all of them over, and can overload the next one.
At 110 Mbit/s that happened without any fault. At 150 Mbit/s it happened in two of the three runs with the window that killed one machine, once before the kill. That one recovered
about 25 s after the machine's return; the other, which had the longer timeouts, had not after 29 s. With the window, no run at 200 or 250 Mbit/s failed to recover. There, one link can carry about all the copies, which is the rule in [sizing.md](../docs/sizing.md).

## Checks

`TestBacklogOfAnOutageDrainsWithoutDelayingHeartbeats` puts 40 routers behind one link of 150 Mbit/s. Without pacing, the link's queue reaches 1.09 s.

| Uncapped, on one busy machine | Before | After |
|---|---|---|
| Worst lag with a machine paused, at four times the report rate | 165 to 242 ms in three runs | 160 to 272 ms in four |
| `overload.yaml`: counted share, and lag at p99 | 33.3%, 2.5 s | 33.9%, 2.7 s |
| `serinth bench ingest`, copies a second, one run | 5.98 million | 5.87 million |
| `sim chaos --seed 1`: counted share, and worst lag | 100%, 6.9 s | 100%, 6.3 s, twice; 99.85%, 12.6 s once |
| `sim chaos --seed 2`: counted share, and worst lag | 81.0%, 12.9 s | 83.8%, 11.9 s |

All promises held in those runs. The worse run of seed 1 shared its cores with a run on capped links, and had 59,514 copies refused. I did not find out why. A paced backlog goes newest first
and takes longer, so the old reports of a band that reports often may fall `below_window`; their shakes are still counted through later reports. The [promise check](promise-check.md#the-third-check-from-d891d5a) confirmed that.

Pacing was not the whole cure: the audit's overlapping faults still left the shards electing, for another reason ([election-storms.md](election-storms.md)).
