# The climb to a million bands on 1,000 machines

All machines were AMD EPYC virtual machines on shared hosts, about 3 ms apart, whose traffic passes through a tunnel that runs on
their own cores. "Steal" is the share of time for which the host withheld a core. The MTU was 60,000 unless stated. Every row is one run.

| Step | Machines | Bands | Valid | Violations | On time, % | Worst section-second, % | Worst lag, ms |
|---|---|---|---|---|---|---|---|
| 1. One machine (baseline.md) | 1 of 8 cores | 62,000 | yes | 0 | 99.995 | 99.95 | 120 |
| 2. Four times the rate, real faults, MTU 1,500 | 15 of 8 cores | 62,000 | yes | 0 | 100.0000 | 99.77 | 300 |
| 3. Quarter festival, MTU 1,500 | 14 of 8 cores | 250,000 | yes | 0 | 99.993 | **89.5** | 811 |
| 4. Festival for 90 s | 12 of 4 cores, 88 of 2 | 1,000,000 | **no** | **25** | **98.7** | **0** | **40,042** |
| 5. Quarter festival | 70 of the same | 250,000 | yes | 0 | 100.0000 | 99.98 | 469 |
| 6. Four times the rate, one hub machine dead | 30 of 2 cores | 62,000 | yes | 0 | 100.0000 | 99.99 | 135 |
| 7. Festival for 90 s | 13 of 4 cores, 87 of 3 | 1,000,000 | yes | 0 | 99.998 | **91.3** | 540 |
| 8. The same, with a longer onset | the same | 1,000,000 | yes | 0 | 99.9994 | **96.6** | 647 |
| 9. The same, one machine replaced | the same | 1,000,000 | yes | 0 | 100.0000 | 99.98 | 512 |
| 10. `festival.yaml`, 5 minutes | 13 of 4 cores, 987 of 1 | 1,000,000 | **no** | see below | **97.5** | **0** | **1,110** |
| 11. The same, with the reference clock fixed | the same | 1,000,000 | yes | 0 | 99.9998 | **96.7** | 923 |
| 12. One machine, 15 s of `noise`, no fault | 1 of 32 cores | 250,000 | yes | 0 | 100.0000 | 99.99 | 112 |
| 13. The same | 1 of 32 cores | 500,000 | yes | 0 | 100.0000 | 99.99 | 256 |
| 14. Festival for 90 s, at e7f6dde | 13 of 4 cores, 87 of 3 | 1,000,000 | yes | 0 | 100.0000 | 99.92 | 551 |
| 15. The same, at 5d667d6, on other machines | the same sizes | 1,000,000 | yes | 0 | 99.962 | **55.6** | 527 |
| 16. `festival.yaml`, at 39b1f33 | 13 of 4 cores, 987 of 1 | 1,000,000 | yes | **73** | 100.0000 | **97.5** | **4,396** |
| 17. `festival.yaml`, at 4b08d07 | 13 of 4 cores, 447 of 1 | 1,000,000 | yes | 0 | 99.986 | **54.6** | 856 |
| 18. The festival's first 100 s, with 640 gateways, at 1215f2d | 1 of 32 cores | 320,000 | yes | 0 | 100.0000 | 99.99 | 711 |
| 19. The same for 5 minutes | 1 of 32 cores | 320,000 | **no** | **117** | **99.7** | **0** | **11,158** |
| 20. `festival.yaml` with 205 gateways, at 7193a46 | 12 of 2 cores, 28 of 3 | 320,000 | yes | 0 | 99.999 | **96.7** | 602 |
| 21. `festival.yaml` with 640 gateways, at the final version | 1 of 32 cores | 200,000 | yes | 0 | 100.0000 | 99.99 | **1,164** |
| 22. Step 19 again, with the drain fixed | 1 of 32 cores | 320,000 | **no** | **29** | **86.4** | **0** | **27,999** |
| 23. `small-machines.yaml`, three runs, at the final version | 1 of 32 cores, 2 for each hub machine | 62,000 | yes | 0 | 100.0000 | 99.99 | 118, 87, 94 |

Steps 12 and 13 belonged first, but that machine was fully occupied until the end. Step 13 used 20 of its 32 cores, so a million bands would not fit.

| Step | Copies/s | Hubs, cores | Aggregators, cores | Gateways, cores | Crowds, cores | Largest RSS of hub, aggregator, gateway, crowd, MiB | Sent by a hub machine, Mbit/s |
|---|---|---|---|---|---|---|---|
| 2 | 0.79 M | 0.58 | 0.75 | 2.6 | 1.7 | 73, 145, 33, 76 | not recorded |
| 3 | 1.10 M | 2.1 | 1.9 | 7.8 | 4.7 | 155, 223, 40, 123 | not recorded |
| 4 | 4.26 M | 7.8 | 5.8 | 25.4 | 20.2 | 478, 389, 39, 1,544 | 319 |
| 5 | 1.10 M | 2.0 | 0.82 | 8.0 | 6.2 | 173, 154, 35, 80 | 252 at most |
| 6 | 0.79 M | 0.47 | 0.28 | 2.5 | 1.9 | 70, 91, 30, 46 | 114 at most |
| 7 | 4.49 M | 8.9 | 4.0 | 19.1 | 18.5 | 496, 264, 38, 228 | 332 |
| 9 | 4.50 M | 6.1 | 3.5 | 19.4 | 18.5 | 459, 255, 37, 211 | 327 |
| 10 | 4.05 M | 6.7 | 3.7 | 27.9 | 28.9 | 528, 294, 35, 217 | 307 |
| 11 | 4.05 M | 6.5 | 3.6 | 27.6 | 28.5 | 466, 290, 36, 218 | 322 |
| 12 | 0.85 M | 1.2 | 0.61 | 4.1 | 3.8 | 144, 125, 28, 100 | |
| 13 | 1.70 M | 2.2 | 1.4 | 8.0 | 8.2 | 240, 177, 29, 125 | |

Bandwidth is a mean over the whole run, setup and drain included, so the show's is higher.

## What each failure was

**Step 3.** The four bad seconds followed the kill and the return of one of four hub machines at twice the report rate. At an MTU of 1,500 the
tunnel carries a few hundred Mbit/s, which a surviving hub then needs. I did not prove that; step 5 ran the same scenario cleanly at the larger MTU.

**Step 4: packets, not bytes.** I expected bandwidth at the hubs to be the limit. The hubs were at half their cores, and the gateways' machines were
saturated, with about 60% of their time in the tunnel: roughly 100 µs for each packet. 640 gateways each flushed to 12 aggregators 20 times a second, the one
cost that grew with the product of two counts. The flush interval now grows with the number of aggregators (200 ms at twelve), and the simulated radio
link sends a ninth of the segments. Three more faults came out of this run:

- One hub machine had broken links to half the gateways, and a report heard only by those waited 40 s. A gateway now relays through another aggregator.
  No scenario had this kind of partition; the infrastructure supplied it.
- 21 gateways still held copies when the drain ended, which read as `drop_accounting` violations. The drain now waits for empty queues.
- The reference clock's bound was 5.7 ms because the crowd's and the hubs' bounds were added. Validity now takes the larger, as the figure is defined for one
  clock, and every play error still gets the sum. That loosened a limit after a failure, so the independent check reviewed it (promise-check.md).

**Step 7: a cue tore.** 4,857 plays were stale. The onset allowed 20 ms for delivery, which suits 27 subscribers; a festival hub has 107. Adding 0.5 ms
for each beyond 40, and pacing the refill likewise, gave no stale play in any later step. It raised the median go-to-light from 165 to 204 ms.

**Step 8.** Both bad seconds were in the one region whose machine had 30% steal, against a median of 2%. That machine held the region's bands and
seven neighbouring gateways, so each stall took out all their redundancy at once. Step 9 replaced it. It also had a faster frame encoder, which accounts for the hubs' CPU.

**Step 10: the judge was wrong.** A thousand machines that started together probed the coordinator so hard that replies queued for about 40 ms. Each accepted its estimate after 100
samples, up to 22 ms off, and could then slew only 0.15 ms a second. The error is added to every play, so the checker reported 236 million `play_window` violations in a run that it
also declared invalid. Probes now back off with the error and wait for a good estimate.

**Step 11: the remaining miss.** 340 of 347 regions missed under 100 seat-frames in five minutes. Six regions had nine events between them, each of 324 to 2,975 seat-frames, where one
frame of a region is 2,886. No gateway lacked a packet and no play was stale, so the frames reached the gateways and were lost between them and one crowd machine. Four of those six machines had 10 to 17% steal,
against a median of 1%; the other two had 2%. A crowd machine is the radio medium for its bands, with no redundancy, and a packet leaves its gateway 25 to 60 ms before it is due on the air,
so a pause of that machine for longer loses the frame. I did not observe the pauses directly. One lost frame is 96.7% of a section-second, so the 99% goal
allows none in 104,000 machine-seconds. Sending frames to the crowds earlier would cure it, but only by hiding lateness that the checker exists to find.

**Steps 14 and 15: seeing the pauses.** Supervisors now record their machine's stalls. In step 15, all 52 region-seconds that lost frames were on one machine, whose host withheld half its time; it logged stalls of up to 100 ms
throughout. Step 14 counted 17,738 packets missing at healthy gateways, with no effect on the picture. The slow gateway misses about that many during its fault (18,346 in step 15), and 84 gateways missed 6,958 in the
seconds before the show, so the checker probably counted one of those. I did not find which; the summary now names gateway and second. In step 17, the largest of its 3,172 were all in second 0.

**Step 16: a broken promise.** I ordered the hosts by a 25 s probe, so that the crowds got the quietest machines and the gateways the noisiest, and ran the crowds at a lower priority than the tunnel. One frame was lost in five minutes, during a recorded
stall of 102 ms with 110 ms of steal. That confirms the explanation of step 11. But the kill at the peak made totals lag 4.4 s, which no run on 100 machines had hinted at. [election-storms.md](election-storms.md) has the search and three further runs.

**Step 17** is the largest cluster that I could still run. Crowds and gateways shared single cores, which is why the picture is so much worse than in step 16. I had replaced five hub machines with high steal first.
It shows that the fixed version can pass the kill, not that it always does: the unfixed one passed in step 11.

**Step 19: a false loss.** Step 18 had used 89% of the machine, and step 19 saturated it. The crowds sent only 84% of their reports and ended over half a minute late, so the run was invalid, and its lags, which the crowds measure, say little.
But it also showed 52 `exactly_once` violations, with sections below their acknowledged counts, and 30 of `drop_accounting`. I started the hubs and aggregators again on that run's disks, and all 868 sections equalled the ledger.
The coordinator had taken three quiet seconds for the end of the drain, and read the final totals while late crowds still had reports to send. It now waits until every crowd has simulated the whole show.

**Step 20** is the largest run of the final version that I could afford on separate machines. I chose no hosts and replaced none. It had 39 elections, of which the start and the kill need 32, and hubs and aggregators used 2.9 and 2.7 cores.
Six seconds had a section under 99%. The two worst each lost one frame of one crowd, on a machine whose host withheld 0.47 core; only one of them has a recorded stall. The other four lost at most 1,200 seat-frames each.
One of those was the cue two seconds after the kill, and I did not trace the rest. 2,196 packets were missing at gateways, the largest group at a cue.

**Step 21** kept all 640 gateways with fewer bands, so that the machine was 86% busy. The killed processes took 650 ms to exit, and the two shards had successors after 540 and 650 ms, with no further election.
Reports of that second lagged 1.16 s; no other second was above 0.9 s. It counted 2,159 packets missing at gateways. Here and in step 20 the five largest groups, of 68 to 300 packets, all fell in the second of a cue or the next,
when the buffer is briefly one frame deep ([missing-packets.md](missing-packets.md)). The summaries keep no smaller groups, so that covers only 18% and 41% of the packets. I chose its size after step 19 had failed, so it is a lighter test, not a repeat.

**Step 22** is the repeat. The crowds sent only 28% of their reports and were behind from the first seconds, so it is invalid too, and all its violations are of the lag that they measure. The false violations of `exactly_once` and `drop_accounting` are gone,
and there were 45 elections, so no storm. In steps 19 and 22 the recorded stalls had about 120 ms of steal time each, against 20 in steps 18 and 21. This machine does not reliably hold that size.

## CPU for each band

Step 11 used 10.1 cores for hubs and aggregators, with its peak and its faults: 0.63 for each 62,000 bands. `arena.yaml` used 0.76 / 0.74 / 0.84 on one machine, and 40 s of `noise` alone 0.64 / 0.57 / 0.88.
The worst ratio is 1.1, against a limit of 1.5. The machines differ, and the tunnel's cost is outside both figures.

The threads and groups that ended the election storms cost the aggregators 85% more in the benchmark. Adding that to step 11 gives 13.2 cores, or 0.82 for each 62,000 bands, against the arena's 0.61 to 0.70: a ratio of 1.2 to 1.35, by calculation.
Step 20 measured 1.09, a ratio of 1.6 to 1.8, but it spread a third of the crowd over all twelve hub machines.

## The soak

One hour at the arena, at an earlier commit than step 11, beside other work: no violation through 39 faults. Disk use was flat. The hubs' memory was flat apart from peaks in faults. The largest aggregator's
median rose from 102 to 123 MiB, two thirds of that in the first 20 minutes, and reached 144 at the end. I cannot call that flat, and did not find the cause: 40,000 band reboots add only a few MiB of state.
Aggregators were also restarted ten times, so the run says little about one process over an hour.

To separate load from faults, the final code took an hour's reports in twelve minutes with no fault. After the first minute every role was flat: hub 65 MiB, aggregator 68 to 89, gateway 27.
So the growth did not come from reports.

That first soak predated the aggregator's `GOGC` of 50 by two minutes, which I take to explain its higher level. I then ran the soak with heap profiles every 20 s, and twice with the same faults packed into 14 minutes.

| Run | Largest aggregator's median RSS, by sixth of the run, MiB | Largest hub's |
|---|---|---|
| 60 minutes, 0be4bf2 | 81, 83, 91, 90, 94, 89 | 69, 71, 74, 73, 73, 71 |
| 60 minutes, d891d5a | 81, 84, 91, 87, 97, 91 | 69, 72, 77, 77, 75, 76 |
| 60 minutes, 1215f2d | 81, 84, 94, 87, 97, 90 | 68, 72, 74, 76, 75, 75 |
| 14 minutes, 0be4bf2 | 75, 86, 88, 90, 94, 88 | 65, 71, 75, 72, 72, 74 |
| The same without band reboots | 77, 88, 89, 86, 86, 87 | 67, 71, 75, 73, 73, 71 |

An aggregator's mean live heap went from 35.0 to 38.0 MiB between the first and the last ten minutes of the first run, and 2.4 of those 3.0 were the windows of earlier boots. In the second it went from 32.4 to 40.3, with 3.4 for the boots;
I did not attribute the rest, which is within the log's cycle of 16 MiB. Goroutine counts did not grow. The hubs' peaks were 18 MiB of live heap in the simulator's own partition buffers, and the garbage that came with it.
The run without reboots had one torn frame (97.0%), under a load average of 100. The soak of 1215f2d, the final code of the nodes, repeated the second almost to the MiB, so its ups and downs follow the scenario's restarts.
