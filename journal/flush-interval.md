# How often a gateway flushes

## Problem

Each flush is one packet to every aggregator, and a packet costs far more than the copies in it. A longer interval saves CPU time and adds lag.

## Sweep

The arena for 40 s on seven shared cores, two runs of each interval in turn. Lag includes the checker's own polling.

| Interval | Lag p99, ms | Worst lag, ms | Aggregators, cores | Gateways, cores |
|---|---|---|---|---|
| 25 ms | 72, 70 | 82, 84 | 0.40, 0.38 | 1.02, 1.01 |
| 50 ms | 78, 86 | 96, 87 | 0.26, 0.29 | 0.85, 0.91 |
| 100 ms | 124, 130 | 143, 148 | 0.23, 0.23 | 0.80, 0.76 |
| 200 ms | 236, 230 | 241, 237 | 0.20, 0.20 | 0.70, 0.68 |

I had expected the cost to fall in proportion. It levels off near 0.18 core, which is what heartbeats, ticks and reads cost,
so no interval reaches the target of 0.15.

## Decision

50 ms for three aggregators. 100 ms would also meet the 150 ms target, but it saves only 0.05 core, and takes 50 ms from the budget for a failover.

A fixed 50 ms was wrong for large clusters: 640 gateways and 12 aggregators make 153,600 packets a second, and as many answers. The interval now keeps
a gateway at 60 packets a second, up to 200 ms. With a million bands on 100 machines the aggregators went from 5.8 cores to 4.0 and 4.2, and lag p99 was 420 and 430 ms.
Other changes came between those runs, so that is not this one's gain alone.

## Aligned flushes

A large cluster later needed its gateways in groups ([election-storms.md](election-storms.md)). With three aggregators, all gateways flush at the same venue time, and a leader proposes when it has one batch from each for every shard that it leads, or after 15 ms.
Counted at the arena's rate, that gives one entry for each shard and interval (130 entries for 5,200 batches on two shards), and 2.3 syncs for each node.
