# A band uses a beacon only after its gateway has checked itself

## Problem

A band cannot probe, so it believes what beacons say. A gateway whose monotonic clock steps sends wrong times with a tiny error bound until its
next probe, or indefinitely if it is also partitioned. The planned rule was: acquire from two gateways that agree, let two that agree override
holdover, and trust a lone gateway only across two of its probes.

I looked for a counterexample before writing it and found one in the scenario format: `step_clock` takes a list of targets. Two gateways that step
by the same amount agree with each other. In the field that would be a shared time source or the same firmware bug.

## Options

Each rule ran in the seeded model (`TestRandomFaults`, 2,000 seeds, about 140 s each, real hub, gateway and band cores, oscillators at their limits),
as a source overlay on the final code. A seed stops at its first violation, so "worst" understates the bad rules.

| Rule | Seeds with a play outside 20 ms | Worst play error |
|---|---|---|
| Use every beacon at once | 276 | 66.7 ms |
| Also use two gateways that agree | 57 | 47.4 ms |
| Only beacons confirmed by their own gateway's probes, with the gateway's filtered error | 1 | 20.02 ms |
| The same, with the error widened to what the newest probe proves alone (chosen) | 0 | 13.7 ms |

The third row is the subtle one. A gateway with an error of 0.1 ms steps by 7 ms while its link has a 16 ms round trip. The probe's interval still
overlaps the stale one, so nothing is contradicted and the intersection stays at 0.1 ms. A probe confirms a clock only to within its own width.
So a beacon carries the filtered estimate with the probe's wider error. Bands intersect many beacons, so one slow probe costs them nothing.

## Why it works

If a gateway's probe count rose by two between two beacons, one whole probe ran between them. With one step, either it came after the first beacon,
which was then right, or before the probe, so the second is right. The band does not know which, and takes the hull of both.

The count also jumps after a contradiction, for the sequence step, correction, same step again. Removing the jump failed no seed in 2,000:
the model rarely draws that sequence. It stays because it is one line, and a unit test covers it.

## Cost

A lock needs two beacons of one gateway at least 200 ms apart, instead of two beacons of any two gateways. A rebooted band has 3 s.
A band that hears only gateways without working probes cannot lock at all; such gateways normally have no frames either.
The whole band logic takes 6.1 ms for one frame of 62,000 bands (`BenchmarkArenaFrame`: four tile copies, a beacon and a play each; one run), or 0.18 core.

## Replays

A recorded pair of beacons confirms itself as well as a live one. Delay can only make time look earlier, so the later of two disjoint intervals wins.
Refusing every backward move was my first plan, but a handover moves time back by up to 5 ms, and a crystal faster than its specification would
run away for good. Backward moves therefore draw on an allowance of 5 ms that refills at 1 ms a second. Jamming plus relaying still works slowly,
as it does against any one-way scheme, and the protocol page says so.
