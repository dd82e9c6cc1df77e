# Elections, slow nodes and packets

## Problem

Totals may lag by 500 ms with a machine killed or paused, and by 1 s through any single fault. A leader with a slow disk or link keeps sending heartbeats, so Raft never replaces it.
And on these virtual machines a packet costs far more than its content: nearly idle aggregators used 0.4 core together.

Figures marked "simulated" are the longest time from a moment until a later proposal commits, in `TestSingleFault` and `TestOverloadedMachines`, as median and worst of 100 to 300 seeds.

## A slow disk at the leader

The library's asynchronous mode lets two followers commit without the leader's disk, but applies only what the local disk has. So I tell it that entries are stored as soon as they
are in memory, and hold back only votes and acknowledgements. A leader whose sync takes 1.5 s, or whose disk is full, stalls for 14 ms at worst (simulated), which is the handover.

## Elections

The core runs the timers. Voters campaign in a fixed order, 40 ms apart, so votes rarely split, and the two shards of one aggregator get different successors.
A closed connection counts as a timeout.

| Fault at the leader | Median | Worst |
|---|---|---|
| Kill | 23 ms | 34 ms |
| Pause, partition, power loss, 800 ms delay | 163 ms | 193 ms |
| Sends but cannot receive | 253 ms | 284 ms |

With 12 aggregators and 24 shards on real processes, a killed, slow-disk or lossy aggregator's two shards went to two different nodes, and all had two again within 5 s of the fault's end. Worst lag: 235 ms, one run.

## A lossy link

Voters exchange pings with their own delay: the longer of sync time and best round trip. A leader far slower than a quorum hands over.

| Version | Simulated, 20 ms and 10% loss | Worst lag of real runs at four times the arena's rate |
|---|---|---|
| Least of three round trips | 272, 1,068 ms | 1,962 and 1,110 ms |
| Moving mean that includes overdue echoes; step down if the handover times out | 233, 572 ms | 579, 773, 794 ms |
| Tell the successor to campaign without waiting for its acknowledgement | 113, 483 ms | 369, 357, 623 ms |

The minimum was meant to ignore outliers, but on a lossy link the outliers are the fault. The real runs were on different machines and loads, so compare them loosely.
Deciding after 60 ms instead of 100 gained 1 ms at the median, and halving the mean's time constant 10 ms. Together with dropping the check that the successor is up to date,
they raised the worst stall of starved processes from 5.7 to 8.2 s, so I dropped all three.

## When everything is slow

A fault run with all three disks at 700 ms left shards without a leader for 21 s. There were two causes. Timers ran while a vote was still being synced, so each election was overtaken by the next.
And a leader whose write began first looked slower than its followers and handed over, which costs four syncs and gains nothing.
Now timers wait for the sync, and a leader moves only if a whole quorum without it is faster. That run's worst lag is 4.2 s.

| Simulated | Before | After |
|---|---|---|
| All disks at 700 ms | 1.6, 6.2 s | 1.6, 1.7 s |
| The same and a kill (six syncs are unavoidable) | 5.4, 7.8 s | 4.8, 5.7 s |
| One disk at 700 ms, and the leader killed | 5.7, 7.1 s | 4.6, 6.4 s |
| All processes paused at random for up to 300 ms | 0.8, 3.9 s | 0.9, 3.9 s |

The last row did not improve. Longer timeouts brought it to 3.2 s, and the quick handover gave that back.
With 400 ms on every link, the first version never elected anyone: its jitter was 140 ms whatever the timeout, so every vote split.

## Packets

Counted for one second of three aggregators, each with 20 commits and 60 reads (`TestPacketCount`):

| Version | Packets |
|---|---|
| Everything sent at once, coalesced for each peer | 1,505 |
| Only: responses that nobody waits for, and commit notices, leave with the next packet | 1,147 |
| Only: a read asks just a quorum | 1,128 |
| Both | 768 |

CPU fell by less than the packets did. With 2,000 bands for 8 s, alternating on a loaded machine, aggregators used 2.21, 1.75 and 1.99 s before, and 1.55, 1.74 and 1.69 s after:
about 16%, and nothing in the second pair. p99 lag was 64 to 72 ms before and 52 to 86 ms after. Hubs send commit notices at once, because a follower renders a cue when it applies it.

Under saturation the library is not the cost: in a profile of `bench ingest` with 1,000,000 bands, stepping Raft took under 4% of an aggregator, sending and receiving its messages about 8%, and the log's write and sync 15%.
