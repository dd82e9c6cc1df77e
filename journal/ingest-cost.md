# The CPU cost of ingest

## Problem

The targets were ten times Valkey's copies per CPU-second, which is about 12 million, and 0.15 core at the arena's pacing.
The first whole version did 2.0 million, and took 0.5 to 0.9 core. **Both targets are still missed.**

All figures are from a shared virtual machine (AMD EPYC, seven cores for the run), where equal runs differ by 15% or more.
An idle 8-core machine of the same kind gave the same figures, so my first guess, that other load was to blame, was wrong.

## The roofline, measured

The estimate of 40 ns a copy assumed warm caches and cheap wakeups. This machine has neither:

| Quantity | Measured |
|---|---|
| Dependent load, working set of 1 MiB | 19 ns |
| Dependent load, 4 MiB or more | 180 to 266 ns: the shared L3 does not help |
| Independent loads, 16 MiB or more | 13 ns each |
| A context switch, from an idle cluster's CPU time | About 130 µs |
| Three idle aggregators, before the last two steps below | 0.11 to 0.17 core |

A round of 80,000 copies streams 2.5 MB through three 1 MiB caches, so nearly every first touch of a line is a miss.
Of about 250 ns a copy now, by `perf`:

| Part | Share | ns |
|---|---|---|
| Reading: kernel, AES-GCM and copies | 17% | 43 |
| Writing the verdicts | 9% | 23 |
| Log write and fdatasync, three replicas | 15% | 37 |
| Raft messages | 11% | 28 |
| Applying, three replicas | 14% | 35 |
| Filter, MACs and verdicts | 17% | 43 |
| Snapshots, scheduler, monitor thread and the rest | 17% | 41 |

The first three rows are 103 ns, which is 9.7 million copies per CPU-second with no Raft and no counting at all.
With Go's TLS, 32-byte copies and three synced logs, the target of 83 ns is out of reach on this machine.

## What was tried

Million copies per CPU-second at saturation, unless stated. Each row compares alternating runs with and without that change.

| Change | Before | After | Kept |
|---|---|---|---|
| Open-addressed band index (ns a report, microbenchmark) | 509, 462, 339 | 331, 408, 353 | Yes, for the next row |
| Load 64 reports' memory before applying them (the same) | 331, 408, 353 | 137, 94, 130 | Yes |
| Those two, end to end | 1.89, 2.08 | 2.60, 2.55 | |
| Propose when every gateway has flushed, not after 4 ms | 2.62, 2.46 | 2.73, 2.84 | Yes |
| The same early loads in the filter (ns a copy, microbenchmark) | 24.5, 28.2 | 20.3, 19.3 | Yes |
| That, end to end | 2.73, 2.84 | 2.46, 2.65 | No gain shown |
| Filter index of 64 KiB, not 256 | 2.20, 2.90, 3.03 | 2.36, 2.66, 2.57 | Yes, though no gain shown |
| One thread, not seven | 2.69, 2.59 | 3.63, 3.16 | Yes |
| Two threads | 2.69, 2.59 | 3.54, 3.10 | No: about 0.5 core against 0.4 when paced |
| Timer slack of 1 ms | 2.68, 3.32 | 2.78, 3.93 | Yes |
| Huge pages for the heap | 3.63, 3.16 | 3.09, 2.88 | No |
| Wait 1 ms before each log write, for one fsync a round and not 2.3 | 2.78, 3.93 | 2.97, 3.11 | No |
| Pin each aggregator to one core | 3.47, 3.21 | 3.99, 3.85 | No: that is the operator's choice |
| All leaders on one aggregator | 4.12, 4.45, 4.03 | 4.54, 5.35, 4.62 | No: one thread would do all the filtering, and leaders must spread |
| Batches of 12,000 | 4.12, 4.45, 4.03 | 3.15, 3.55, 3.76 | No |

The last row corrected my main belief. I thought that the number of messages bounded the saturated case. Six times fewer made it worse, which points at memory traffic.

At the arena's pacing, wakeups do dominate. Cores for three aggregators at 200,000 copies a second:

| Change | Before | After |
|---|---|---|
| One thread | 0.52 | 0.40 |
| Acknowledgements wait up to 250 ms to share a write | 0.52, 0.51, 0.49 | 0.49, 0.48, 0.45 |
| Timer slack of 1 ms | 0.39, 0.34 | 0.29, 0.27 |

Two fifths of the context switches were the Go runtime's monitor thread, which polls at 20 µs after each blocking call such as fdatasync.
Timer slack stretches those sleeps. A thread inherits its slack and the monitor starts before `main`, so the aggregator sets it and executes itself again.

## Result

Three alternating runs of each:

| | First version | Now | Valkey with bitmaps |
|---|---|---|---|
| Million copies per CPU-second | 1.96, 1.91, 2.16 | 4.12, 4.45, 4.03 | 1.15, 1.16, 1.19 |
| Million copies a second | 6.4, 5.9, 6.9 | 7.3, 7.4, 7.1 | 1.4, 1.3, 1.4 |
| Acknowledgement p99, ms | 64, 79, 54 | 100, 82, 52 | 261, 282, 256 |
| Cores at 200,000 copies a second | 0.60, 0.59, 0.51 | 0.26, 0.29, 0.24 | 1.02, 1.13, 1.07 |

That is 3.6 times the peer. One thread costs peak throughput: with two, runs reached 8.4 to 10.1 million copies a second against 7.2 to 8.1. `GOMAXPROCS` overrides it.

Not tried, with the most that each could gain by the profile: a band record of one cache line (5%), kernel TLS (one copy less, 3%), and direct I/O for the log.
