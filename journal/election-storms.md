# Elections that do not end

## Problem

Two failures came within minutes, both after congestion-collapse.md had seemed to settle the matter.

- The festival on 1,000 machines broke the lag promise: 4.4 s when a hub machine was killed at twice the report rate ([festival.md](festival.md), step 16). The run before had 0.9 s.
- The audit's overlapping faults on twelve machines again left the shards electing for two minutes, even with silent bands and no cap on the links.

The festival kept no aggregator logs. From the checker's samples, the dead aggregator's two shards were unreadable for about 2.8 and 4.4 s, and then stalled for over a second several times until it returned.

## Wrong guesses

| Guess | What refuted it |
|---|---|
| The pacing of old backlogs delayed the reports | Most of a region's samples were late, not one in twelve. So whole reads had failed |
| Snapshots stall the log's sync on a slow disk | It gives the same shape: with one aggregator killed and 400 ms syncs on another, lag was 3.9 s and then 1.6 s. But in the reproduction, slow writes came with processor load |
| Raft's probes fill the link. The library does resend up to 1 MiB for every heartbeat response, and each read causes one | With that fixed, the twelve machines still held 55 elections in 35 s and never drained. Their Raft streams carried only 20 MB |

The last cost four minutes, but left a storm running that I could look at.

## The cause on twelve machines: reads

Hubs used 1.7 cores and aggregators 0.8, while the network idled. In 6 s the hubs answered 4,500 band queries with 503. The checker follows up to 4,096 reports for each region, and asks every 25 ms;
any client that polls and keeps its unanswered questions would do the same. A hub hedges each query to all replicas, and a stream allows 128 calls. They wait at the read barrier, and an election
releases up to 384 at once onto the aggregator's one thread. Raft's goroutines queue behind them, its measured delay passed 0.5 s, and the leader stepped down.
The single thread, chosen in ingest-cost.md to save processor time, made reads able to stop the counting.

| Change | Why |
|---|---|
| The calls of a stream read and encode one at a time, and yield in between | Raft waits for one call of each stream, not for all |
| A hub runs four queries of over 64 bands at a time | The waiting moves to the hub, where an abandoned request costs nothing. Small reads bypass it, so one shard's outage does not stop reads of another |
| Backoff from 20 to 160 ms at a replica that keeps failing | Thousands of requests each retried every 20 ms |

With all three, the same plan drained in 10 s with 8 elections. I did not measure them separately. On one machine, an 18 s outage without the audit's load gave 20 elections before and 15 after, and no storm.

## Changes to the leader

These came from the wrong guesses and from writing their tests. Each removes an election or traffic that cannot help, and I have no separate figure for any at scale.

- A repeated probe carries no entries, and a follower has at most 512 KiB in flight for each group instead of 4 MiB.
- With one voter dead, the leader waits 2.3 s instead of 0.3 before it steps down. The same two would have to elect again.
- The test for that failed in a way I had not expected: for 300 ms the dead leader's last ping still counted towards a "faster quorum", so a successor that was briefly slow handed over to its only follower.
  That is exactly the window of the gateways' burst after a kill.

## At a million bands

A hundred machines had never shown it, so I used 460: twelve hub machines of 4 cores, and gateways and crowds sharing 447 of one core. The load was twice the report rate for two minutes with five kills,
which is harder than the festival. One run each, in this order, on the same machines:

| Version | Lag violations | Lag at p99 and worst, s | Elections, including 24 at the start | Highest mean steal on a hub machine, % of a core |
|---|---|---|---|---|
| Before | 1,508 | 14.5, 17.3 | 280 | 40 |
| **The changes above** | 0 | 0.66, 1.38 | 108 | 28 |
| Also 180 ms more in every timeout and in the margin for a slow leader | 90 | 1.86, 6.1 | 108 | 69, and 22 to 43 on four others |

The hosts' load changed between the runs, so the table ranks nothing with certainty. The first run's logs show the mechanism: leadership moved between healthy aggregators, each move made 640 gateways
resend at once, and the burst made the successor slow in turn. The start, the kills and the returns need only 44 elections.

The third version followed from that: 640 batches keep the thread busy for 40 to 125 ms of every flush, which is above the 30 ms margin. Its one run was worse, and broke the promise before any kill, on the shards of
three neighbouring machines whose hosts withheld up to two of their four cores. I could not separate the two effects, so I did not keep it.

That left the fix unproven: 108 elections, and 1.38 s against the festival's goal of 1 s. I had counted 44 elections as needed, but it is 64.
A return with an empty disk also makes four leaders start a new term.

## Reproducing it on one machine

I had believed that the storm needed hundreds of machines. It needs only 640 connections to each aggregator, and too little processor time. `serinth bench failover` runs the real forwarders in one process
against twelve real aggregators, at the festival's peak of 7 million copies a second, and `tools/stall` pauses the aggregators for a share of the time, in bursts of 15 ms on average.
A run takes 35 s and a quarter of a core-hour, where one on 460 machines took about thirty core-hours.

Without pauses it showed nothing: 435 ms. With shares of 0.65, 0.4, 0.3 and 0.1, **the version that I had called fixed lagged 18 s**. So the good run on 460 machines had proved little.
Nor did the benchmark separate it from the version of step 16: 2.8 s against 1.5 s at shares of 0.5, 0.5 and 0.3, one run each.

The benchmark misled me once. At 14 million copies a second it showed a lag of 100 s, and I began to look for a collapse in the aggregators, which were at a third of a core. Its one generator had fallen behind and
put all overdue reports into the next arrival. It now has one generator for each 40 gateways, a fixed step, and reports its own delay. All figures below are from that version.

### Causes

| Cause | Change |
|---|---|
| A new leader of any shard made every gateway flush **all** shards, urgently: 7,680 batches and as many answers for each election, on the nodes whose delay causes elections. | Only the moved shard is flushed |
| 640 batches arrive at once, and Go's scheduler has no priorities, so Raft's messages wait behind all of them | Ten groups of gateways flush in turn |
| The deferred acknowledgements were 640 writes in a row, a fifth of the processor time, and again at every change of status | They go to 64 gateways at a time |
| One thread needs 0.3 core at the peak and more after a kill. With 70% withheld, that is all there is, on a machine of four cores | A thread for every 80 gateways, up to four |
| A leader that was only busy handed over, and got its shard back two seconds later | Up to 180 ms of scheduling delay, the variant that I had rejected above |

### Each change by itself

Three kills in 30 s need 24 terms. Shares of 0.7, 0.5, 0.4 and 0.2, on 20 cores of a machine that was also running a soak; three rounds, in turn.

| Variant | Terms | Worst lag, s |
|---|---|---|
| None | 148, 105, 96 | 23.3, 18.3, 7.5 |
| Only moved shards | 106, 82, 87 | 8.8, 3.5, 3.6 |
| Flushes in groups | 118, 108, 130 | 23.5, 11.3, 18.9 |
| Acknowledgements in groups | 147, 124, 76 | 21.2, 9.1, 2.7 |
| Four threads | 37, 25, 25 | 1.1, 1.0, 0.8 |
| Scheduling delay | 53, 54, 39 | 17.6, 14.8, 6.9 |
| **All five** | 23, 22, 24 | 0.8, 0.5, 0.7 |

Threads are most of it, so the first cause was capacity. The single thread had been chosen to save a tenth of a core in the arena. Neither kind of group shows a gain by itself. The scheduling delay halves the terms and leaves
the lag, which is why its one run on starved machines had looked like a failure.

But pausing a process is kind to threads, which find idle cores when it resumes. With each aggregator confined to one core (`-pin`, shares of 0.6, 0.4, 0.3 and 0.1), the other four changes lagged 4.0 s in 50 terms.
With the scheduling delay it was 0.65, 1.4 and 1.0 s. The delay's cost is a slower failover from a paused leader: 510 ms of lag against 345, one run each.

Flushing in groups still pays once the rest is in place. On an idle machine, alternately:

| Flushes | Lag at the median, ms | Worst lag, ms | The same, confined to one core | Aggregators at 3.5 million copies a second, cores |
|---|---|---|---|---|
| Simultaneous (`--simultaneous-flushes`) | 251, 249, 228 | 1,897, 784, 604 | 810, 675, 635 | 3.4, 3.5, 3.4 |
| **In groups** | 141, 148, 135 | 426, 507, 532 | 725, 486, 568 | 4.1, 4.6, 4.2 |

The 1,897 came with a generator that was 667 ms late. I had not expected the median to fall. In the benchmark a report's ten gateways are in ten groups, so its first copy leaves after 10 ms on average, not 100.
Groups should also spare a real network the burst, which loopback cannot show. I have no figure for the acknowledgements' groups with the rest in place.

### Result and cost

[sizing.md](../docs/sizing.md#failover-at-a-million-bands) has the current figures. Against the version before, five alternating runs on an idle machine of 32 cores:

| Worst lag, ms | Before | After |
|---|---|---|
| No pauses | 678, 413, 414, 447, 522 | 159, 156, 181, 197, 166 |
| Shares of 0.7, 0.5, 0.4, 0.2 | 2,468, 1,463, 1,506, 1,885, 2,251 | 523, 486, 512, 474, 447 |
| Confined to one core | 1,072, 1,006, 3,271, 939, 889 | 637, 530, 831, 757, 500 |
| Aggregators at 3.5 million copies a second, cores | 2.3, 2.1, 2.2, 2.1, 2.1 | 4.0, 3.9, 4.0, 4.0, 3.9 |

The price is 85% more processor time in a festival's aggregators, which is 0.15 core on each machine. The arena keeps one thread, one group and its timeouts. Under shares of 0.7, 0.5 and 0.4 it lagged 407 and 371 ms before,
and 343 and 341 after. A quarter festival lagged 521 and 559 before, and 299 and 415 after.

I did not build a backoff before a shard returns, since the terms are now about those that the kills need. Nor a gate that gives Raft priority over the gateways' goroutines: most of their time is in reading and decrypting, before a gate could stop them.

## What remains

This version has not run with a million bands on separate machines. The benchmark has the festival's rate, connections and state, but loopback for a network, and no hub beside each aggregator.
