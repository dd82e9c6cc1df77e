# Running 62,000 real band state machines cheaply

## Problem

Each simulated band must run package `band` itself, or the play-window check tests a model and not the firmware.
At the arena that is about 7 million tile receptions, 2.3 million beacon receptions and 1.86 million plays a second.
The whole run, simulator included, has to fit in four cores, and Go's timers ran 28 ms late at p99 on two busy cores,
so a band driven by real timers would break the 20 ms window through the simulator's fault.

## Design

A discrete-event simulation that trails real time, not a goroutine or a timer for each band. Packets are stamped
on arrival; at each step, those that have become usable are replayed one tile at a time. A band's timers fire
at their exact oscillator readings, in order with its packets. `TestPlaysDoNotDependOnStepTimes` gets identical plays
from steps of 5 ms and of 300 ms.

The medium works on 128-bit masks, one bit for each band of a tile. The single-receiver rule is a mask subtraction,
and runs only when a packet starts before an earlier one has ended.

## Measurements

`go test ./internal/sim/crowd -bench ArenaSecond`: milliseconds for one simulated second with incompressible tiles sent
four times, without sockets or the checker. AMD EPYC virtual machine shared with other work, versions run alternately.

| Change | Before | After |
|---|---|---|
| Do not give a band a repeat of a tile that it has buffered | 468, 512, 476 | 431, 385, 454 |
| Compare four loss samples in one subtraction | 418, 373, 495 | 318, 367, 496 |
| Steps of 40 ms instead of 20 (not kept) | 318, 367, 496 | 288, 347, 374 |

The second change is within the noise of that benchmark. Alone (`BenchmarkPropagateDownlink`, one run each) it takes a packet
from 274 to 160 ns, which at about 100,000 packet-tiles a second is 0.01 core. Longer steps help, probably because each band's state
is fetched half as often, but they double the clumping of reports and make the demo's picture skip frames. The step later became
one frame, 33 ms, the longest that does not.

I expected the first change to remove most of the cost, since three of four tile receptions are repeats. It removed about
an eighth: the firmware already rejects a duplicate in a few comparisons. What remains is flat, about a quarter each for beacons
and for plays, the rest in first receptions, the medium and parsing. No step allocates.

## Modelling decisions

- **`burst_length: 1` means independent losses.** A Gilbert chain with a mean burst of exactly 1 never loses two packets in a row,
  so any two repeats from one gateway would be a perfect code. The chain's stay probability is `max(loss, 1 - 1/burst_length)` instead.
- **Shake rates are Zipf-distributed values, not Zipf by rank.** By rank, with exponent 1.1 and the top wearer at a possible 6 shakes a second,
  the median band would shake once in four hours (calculated), and the exactly-once check of shakes would compare zeros.
- **The gateway limit keeps the nearest gateways.** The default arena then gives 217,000 copies a second (`TestArenaGivesRequiredCopyRate`).
  My estimate by hand was 196,000, close enough to the required 190,000 that it became a test.

## What went wrong

- Lowering a `scale_reports` factor first cut the next interval's reports by 32 to 42%: the firmware skips any slot within half an interval
  of its last report, and after a high rate every band has just reported. Scaling each band's remaining wait instead left a ripple of 11%.
  The crowd now restores the skipped slot.
- A stalled simulation counted 1,381 scheduled reports where 896 were due. A skipped report does not update the firmware's
  time of last report, so a clock correction gave the same slot again. A skipped slot now advances by one interval.
- Reports more than 500 ms behind real time were first skipped. Three of fifty chaos runs then sent only 91 to 95% and were invalid;
  in the one I read, all four crowds had stalled while the cluster recovered. They now catch up for 3 s, half of what a gateway's queue holds at four times the arena's rate.

## Uplink collisions in the rejoin storm

The arena for 14 s with `noise`, gateway 7 down from 3 to 6 s, and 8,000 bands rebooting in a burst at 6 s. One run each.

| `uplink_channels` | Copies a second | Copies a report | Copies in the storm's second | Worst lag | Violations |
|---|---|---|---|---|---|
| 0 | 199,864 | 9.0 | 249,159 | 96 ms | 0 |
| 8 | 133,989 | 6.7 | 123,414 | 94 ms | 0 |

With collisions the storm lowers the hub's load, because the burst destroys its own reports and its neighbours' on air.
That is why the default has none: it is the harsher case for the hub.

## The arena on four cores

`scenarios/arena.yaml` pinned to four cores of a busy machine was valid and broke no promise, with 99.983% on time; crowds used 1.0 core, checker included.
One frame tore, at the first cue. I suspected the simulator's own start-up, but `perf` showed the hubs: that cue cost them 290 ms of CPU within 100 ms,
which on four shared cores can delay a gateway.

Running crowds at niceness 10 gave five perfect 3-second runs out of five, against three out of five, alternately. It is not kept: the checker's
lag reads run in the crowd (worst lag 126 to 256 ms against 124 to 186), and on a machine with other work a low-priority crowd would starve and invalidate runs.
