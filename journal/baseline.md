# Baseline

The first whole version is commit `660d04834d74884a8331de7221f9ee41393576e3`, tagged `baseline`. It repeats each tile, replicates
each shard with Raft, and feeds gateways over TCP. Later versions are measured against it.

`serinth sim run scenarios/NAME.yaml`, three runs each, every run alone on an AMD EPYC virtual machine of 8 cores.
No run violated a promise.

| Scenario | On time, % | Worst section-second, % | Spread, ms | Go-to-light, worst ms | Lag, worst ms | Thousand copies/s |
|---|---|---|---|---|---|---|
| `arena` | 99.9947 / 99.9947 / 99.9948 | 99.96 / 99.95 / 99.95 | 0.40 / 0.35 / 0.45 | 105 / 126 / 124 | 119 / 120 / 118 | 198 |
| `aggregator-crash` | 99.9948 / 99.9947 / 99.9948 | 99.95 / 99.96 / 99.95 | 0.40 / 0.50 / 0.30 | 110 / 139 / 120 | 173 / 192 / 114 | 201 |
| `slow-feed` | 99.9931 / 99.9934 / 99.9933 | 99.78 / 99.81 / 99.81 | 0.40 / 0.35 / 0.45 | 113 / 113 / 127 | 106 / 90 / 130 | 198 |
| `rejoin-storm` | 99.9943 / 99.9942 / 99.9944 | 99.85 / 99.81 / 99.80 | 0.35 / 0.45 / 1.55 | 132 / 125 / 128 | 107 / 132 / 133 | 199 |
| `hub-leader-crash` | 99.9803 / 99.9946 / 99.9947 | **95.84** / 99.96 / 99.95 | 0.75 / 0.35 / 0.70 | 199 / 170 / 183 | 367 / 106 / 135 | 198 |

| Role, in `arena` | Cores | Largest RSS, MiB |
|---|---|---|
| Three hubs | 0.55 / 0.47 / 0.50 | 61 |
| Three aggregators | 0.74 / 0.63 / 0.68 | 104 |
| Forty gateways, with their simulated radios | 2.23 / 1.91 / 1.93 | 27 |
| Four crowds | 1.26 / 1.16 / 1.20 | 91 |

## Defects of the baseline

- **A late cue tore one frame** (the bold figure; 2,011 stale plays). With the leader dead, the cue committed so near its first
  frame that some gateways sent the new revision and others the old. Hubs now agree on a late cue's first frame.
- **A gateway could stop delivering one shard for good.** Seen once in ten fault runs, as nine `drop_accounting` violations:
  a leader change was announced before the new status was readable, and never again. Nothing acknowledged was lost, and other
  gateways covered the reports, so only the accounting check saw it.

## How the figures were taken

The first attempt ran four scenarios at once beside compilers, at a load average of 170 on 32 cores. Three of four showed a
section-second near 96.6%, which is one frame in thirty, in seconds without any fault. That was the simulator and the gateways
being descheduled, and it is why every figure here comes from a machine that ran nothing else.

## Later comparison

docs/performance.md has the current version against this one. In that comparison the saturated ingest rate did not rise (7.9 million copies a second, against 6.6 to 9.6) and the
acknowledgement's p99 got worse (49 to 52 ms, against 60 to 87): the single aggregator thread bought CPU with both.
The comparison at 7a65f30 gave 4.31 to 4.56 million copies for each CPU-second and 6.4 to 7.9 million a second, where the one before had 4.50 to 4.96 and 7.8 to 10.0, with a p99 of 56 to 60 ms instead of 67 to 87.
Timed against each other on one machine, five runs each, the two versions gave 3.86 to 4.57 million before and 4.07 to 4.28 after, with medians of 4.15 and 4.12. So the difference is between machines and runs.

Pinned to four cores, the first three runs all lost frames in their first two seconds (lowest section-second 91.4, 93.7 and 97.2%). They were the first work on new virtual machines, and I blamed
cold memory. Six more on the same kind of machine, warm, gave 99.50, 100, 99.99, 99.99, 96.67 and 99.52%, so that was at most part of it.

What bounds it is the peak, not the mean. The 50 processes use 2.7 to 3.3 cores, and a cue made the hubs alone use 290 ms of CPU within 100 ms as they re-rendered half a second of frames (measured before the
faster encoder). A gateway may be only 25 ms late. Cutting the mean from 5.2 cores at the baseline made four cores enough for a valid run, but not for every frame.
