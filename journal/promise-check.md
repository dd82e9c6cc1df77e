# The independent promise check

**Problem.** The simulator's checker was written alongside the product. It shares the Go client with it, and covers the brief's four promises.
The documents make about twenty smaller ones, which had only their authors' tests. This check was made by a model that wrote none of the product,
from the brief, the documents and the OpenAPI description. [docs/promises.md](../docs/promises.md) has the list.

## Method

`tools/audit` runs two operators for each kind of command, and readers on every hub, and records every attempt with its start and end.

| Choice | Alternative | Why |
|---|---|---|
| Record first, check afterwards | Assert while running | A saved history can be checked again after the checker is corrected, which happened three times |
| Hedge after 250 ms and never cancel; readers do not wait for responses | One request at a time | Requests then sit in a paused hub and run when it resumes, which is where stale answers come from |
| Replay old commands with their keys, five times a second | Retry only after a failure | Found finding 1 within a second, without any fault |
| Seven bands contend for four seats | Random seats | Conflicts are constant |
| One rule for all counters: no value below one that was read earlier | A check for each operation | Totals, the stream, exports, single bands and the leaderboard observe the same counters, so they check each other |

Faults came from the tool itself (pause; kill with a kept, empty, old, bit-flipped, truncated or partly deleted disk), and from `sim chaos --print`
played by `demo` (partitions, power loss, slow and full disks, clock steps, reboots of bands). The venue had 4,000 bands reporting twice a second, with labels such as `=1+1`,
unless a run says otherwise. All runs but one were on one machine, which other work at times loaded to twice its 32 cores.

The audit cannot see gateways or bands. It bounds counts from above, but cannot tell that an acknowledged report is missing unless a read had shown it, and it does not see play times.

## Findings

| | Finding | Needed | Outcome |
|---|---|---|---|
| 1 | A repeated bind, swap or unbind got 409 although it had taken effect, and a refused swap got 200. The verdict was read off the current table | No fault | Fixed in 0879b4a: verdicts are stored |
| 2 | The flash limiter took live input for mid-grey. It held dim pictures needlessly, and by my reading missed flashes between a steady source and a cue | No fault | Fixed: it samples the real frames. The audit turns the limiter off, so only the owner's test confirms it |
| 3 | A repeated release without an `id` ended a later evacuation | No fault | Fixed in 547ac39: a release names its evacuation |
| 4 | A repeated import of bindings reported another result | No fault | Fixed with 1 |
| 5 | `bands import` refused the output of `bands export` if a label began with `=`, `+`, `-` or `@` | No fault | Fixed in 547ac39 |
| 6 | Exporting a misspelt section gave an empty file and status 0; a query listed a band once for each mention | No fault | Fixed in 547ac39 |
| 7 | A hub with a full disk served the ended event's frozen totals as current for 9 s | One fault | Shortened to a round trip in 2c04ca4, then fixed: see [current-event.md](current-event.md) |
| 8 | A `final` contest changed: from 0 shakes to 77 after an outage of the shards, and from 10,638 to 10,952 just after a new event | No fault | Fixed in 32d419b: the shards seal it first |
| 9 | An input hub mixed two synchronised DDP frames just after a pause | One fault | Fixed in 338c9b5. A packet lost on the network still leaves its pixels one frame old |
| 10 | After `bands wake`, bands kept the report timer that they had set asleep: 414 of 4,000 had reported after 2 s, and all only after 32 s | No fault | Fixed in 8b8f911: all 4,000 report within 1 s |
| 11 | On 12 separate machines, the first frame of a new live source was sampled before its first push, and was incomplete | No fault | Fixed in 6da561e. No run on one machine had shown it |

No run lost or reordered an acknowledged cue, lowered a count within an event, counted a report twice, lost media, or failed to recover.
Only finding 7 touches one of the four main promises, the lag. Nine of the eleven needed no fault at all.

By hand: about 80 wrong commands and requests each got a clear error, apart from 5 and 6. The evacuation lit all 4,000 simulated bands with two hubs dead, also after the venue clock had run out.
A hub restored from its never-started directory, beside a hub that lacked two cues, answered nothing until the third returned, and both cues survived.

## The checker's own mistakes

- **Boot counts.** I assumed that a band's sequence runs on through a new event. It restarts, so the first `at_most_once` checked nothing. A check without observations now fails.
  The second version compared two exports, and took 40 late reports from before a reboot for duplicates. The third bounds reports by the sequence wherever a band has had one boot in the event, which is exact.
- **Porcupine timed out** on bindings, because dozens of reads queue at a paused hub. Linearizing reads as soon as they fit is complete, since they change nothing, and takes under a second. It still rejects the history of finding 1.
- **The current event.** After the first fix of finding 7 I allowed totals 2 s to switch to a new event, since no document promised more. The product then became linearizable, and the allowance is gone.
- **Evacuation delay** was judged while faults from outside had every hub down. It is skipped when the tool cannot know the faults.
- **Dim colours** were meant to stay under the flash limiter. That they did not was finding 2.
- One paused aggregator vanished without a log line, in the second in which the shell that had started the run exited. I take it for the hang-up signal to an orphaned process group, but did not prove it. Restarted nodes now get their own group, and the same seed then passed. [silent-exits.md](silent-exits.md) follows this up.

## Were checks or fault tests loosened?

Every change from the tag `baseline` to 6da561e in `internal/sim/check`, `scenarios/` and the fault tests in `e2e/`:

| Change | Verdict |
|---|---|
| aef10eb stopped asserting the lag, the exit status and three acknowledged cues, and let an invalid run pass | **Looser.** Reported and restored; I checked the restoration. Only the new test with overlapping faults checks safety alone |
| cc9c89d applied the 5 ms limit on the reference clock to each machine, not to the sum of two, after a run had reached 5.7 ms | **Looser**, and accepted: it is the limit as specified, and the sum is still added to every measured play error |
| `solid` and `noise` are compared with the renderer, not their definitions, while the limiter holds within 2 s of a cue | Slightly less independent, and necessary |
| 72c34b9 attributes missing packets by the time of each status, with 1 s of allowance instead of 2 s from the poll | As strict |
| 65ed22e counts a cue as lit only in the right colour and when not held | Stricter |
| `scenarios/faults/` gave way to `sim matrix` | As strict overall: every action and target remains, for 6 s instead of 4, on two venues. The lossy link has 40 ms of delay instead of 20. Replays go back 10 s instead of 20, and faults no longer follow each other in one run |
| Mutations follow moved code | As strict |
| The contest, bindings and membership tests now require exact scores, an immediate effect, and blobs on the new voters | Stricter |

## Runs

A run lasts 30 to 180 s and records about 200 requests and stream events a second. "Chaos" is the simulator's random faults. "Arena" is 62,000 bands at four times their report rate, on seven cores.

| State of main | Runs, by seed | Result |
|---|---|---|
| Before any fix | single 1; overlap 2, 5; hubs 3; aggregators 4 | Findings 1 and 2 |
| 1 fixed | Arena single 6; hubs 7; overlap 8; aggregators 9; chaos 11 to 15 | Finding 7 |
| The same, also reading finished contests | aggregators 16, 20; overlap 17; five voters 18; a learner and four aggregators 19; 21, with nodes added, replaced and removed | Findings 7, 8 and 9 |
| 7 and 9 fixed | 11, 16, 17 and 19 again; hubs 22; chaos 23, 24 | Finding 8 only |
| 87cb359 | 16, 17 and 24 again; hubs 25 | No violation |
| bd7dd85 | Five voters, overlap 26; chaos 27, 28; hubs 29; arena overlap 30 | No violation |
| 6524eaa | single 31; chaos 32; four hubs and aggregators, aggregators 33 | No violation |
| cb15d00 | overlap 41; hubs 42; aggregators 43; five voters, overlap 44; chaos 45, 46; arena single 47 | No violation |
| cb15d00, on 12 machines with real power loss | One run | Finding 11 |
| **6da561e, after the last fix** | 41 to 47 again: 137,758 operations, and 249 faults besides those of chaos | Six runs had no violation. Seed 42 failed `recovery`, as explained below |

In that run of seed 42, a restarted hub could not bind its input port, said so, and never became ready. I had chosen port 42421, inside the kernel's ephemeral range,
on a machine that ran six other clusters. Another socket had presumably taken it while the hub was down; I did not identify which. With port 4421, and nothing else changed, the seed had no violation.

## On separate machines

The audit ran for 130 s against twelve machines with an MTU of 1,500, at four times the arena's report rate, with contests, media, rebinding and live input. One hub machine at a time lost power,
was partitioned both ways and one way, was delayed by 200 ms, had its disk slowed, or was paused. At cb15d00 it found the incomplete first live frame. At 6da561e, the last change to the
product's code, all 19 checks passed. The simulator's checker judged a second cluster under the same faults both times, and found no violation.

## The second check, from 0be4bf2

Another model that wrote none of the product repeated the check while the last review's fixes landed. It listed the promises again, and added eight rows to the page.

| Added to the audit | Why |
|---|---|
| `swapped_scores`: a leading band is swapped with a spare and back, about once a second | Swaps now move scores. The bands that operators contend for are hardly ever on the leaderboard |
| `evacuation_release`: released starts are repeated with their keys | Only the on state had been checked |
| A revoked reader's token must get 401 | A token hashes to its predecessor, so the audit needs no key to make one |
| A final standing's entries must not change | Only its sums had been compared |
| `recovery` requires drops to end within 15 s, and fails on any request that times out | Finding 13. A cluster can count reports and still never catch up. The audit had also retried each final read for 90 s, and so saved no history |

| | Finding | Needed | Outcome |
|---|---|---|---|
| 12 | A hub that could not apply the log served the leaderboard without a swap that had been acknowledged 0.4 s before, so the guest's score vanished. Rankings read the hub's own list of swaps, as in finding 7 | One full disk | Fixed in 1556051: the leaderboard waits for a read barrier |
| 13 | After a power loss of all three hub machines, the aggregators held about two elections a second for two minutes, until the run ended. A minute of silent bands did not end it | Separate machines, four times the report rate | One cause fixed in 6190984 ([congestion-collapse.md](congestion-collapse.md)). The other is finding 16 |

Finding 13 occurred in one of two runs of the same overlapping faults; the other worked off its backlog in about 10 s. My first attempt to isolate it, a single outage of 15 s, recovered at once.
The hub machines were sending 180 to 270 Mbit/s during the recovery, near the limit of their tunnels, so I capped them at 250 Mbit/s. They carried the load with 150,000 copies queued.
After one outage of 6 s, the gateways' queues were still full 48 s later, at 5 million copies, and 9.7 million had been dropped. Of 28 million copies received in the first 27 s, 9.3 million got `retry_later`
and 2.4 million `not_leader`. Raft sockets held up to 3.8 MB, which a heartbeat must wait behind. I read this as congestion collapse: resends take the capacity that replication needs, and elections cause
more resends. I saw no wrong answer, but the first run's history was lost. No run on one machine had shown it.

### Changes to checks and fault tests, to b1969ee

| Change | Verdict |
|---|---|
| 36faead left swapped bands out of the comparison of the leaderboard with other reads | Necessary, but **looser**: nothing checked their scores. `swapped_scores` does now, and found 12 |
| A packet whose slot passes while its gateway is stalled is `overdue`, not `missing`, even if it was read late | **Slightly looser** for the limit of no missing packets, and accepted: that gateway could not have sent it, and the on-time shares still count the seats |
| The sole voter's old disk, and the repeated evacuation start, have new tests in place of the old | Stricter: behind a partition, and in any order. `TestEvacuationNeedsOnlyOneHub` still covers a start without the other hubs |
| Two rows on delayed claims left `TestApplyClaim` | They tested a rule that the lease replaced, and two rows test that. The clock's random faults are unchanged |
| The consensus simulation gained a second set of seeds, and the clock model's new case went from one killed master to two | Stricter. The first set keeps its seeds, rates and limits |
| The recovery tests expect the event numbers of a rebuild, and the stored data must replay without a rejected entry | Stricter |

`scenarios/` and the rules in `internal/sim/check` did not change.

### Runs

Local runs shared the machine with other work, at a load average of 20 to 155.

| State of main | Runs | Result |
|---|---|---|
| 654850d, the earlier audit | overlap 51; hubs 52; aggregators 53; single 54 | No violation |
| cb9c120 | single 55; overlap 56; hubs 57 | No violation |
| 8ff3af0 | chaos 58, 59; full and slow disks at each hub in turn | 58 had no violation. The other two failed `swapped_scores`: finding 12. In 59 the cluster was not ready for the audit until the faults had run for 75 s |
| cb9c120, 12 machines | The audit under seven single faults, as above | All 21 checks passed, on 28,164 operations |
| cb9c120, 12 machines | The simulator's checker under the same faults | No violation, 99.9976% on time, lag 314 ms, go-to-light 195 ms. The lowest section-second was **96.7%**, below the limit of 99% |
| ffda826, 12 machines | The audit under eleven overlapping faults, twice | Finding 13; then all 19 checks passed |
| ffda826, 12 machines | One outage of all hub machines, without and with the cap | Recovered; finding 13 |
| b1969ee | overlap 61; aggregators 62 | 61 had no violation. 62 failed `swapped_scores` through my mistake: a new event began during a swap, and I expected the score to move in the ended one. The corrected check passes that history, and still rejects both of finding 12 |

The 96.7% is one frame for 6,809 seats, in the second in which a hub machine lost power. All were on one of eight crowd machines, whose bands played up to 13 ms late while the others stayed under 4.6,
and no gateway missed a packet. That points to a stall of that machine, but its supervisor, which records those over 20 ms, recorded none.

## The third check, from d891d5a

A third model that wrote none of the product repeated the check at d891d5a, which was meant to be the last change to the product's code. The binaries were built from 39b1f33, which adds only documents and a diagnostic of the simulator.

| | Finding | Needed | Outcome |
|---|---|---|---|
| 14 | The assumption about disks was incomplete. It told the operator to keep a removed voter switched off, but an aggregator from which a shard has moved keeps running | Two old disks, a lagging replica and a partition | Both pages now say so. The code cannot detect the case |
| 15 | After a long outage, pacing makes more old copies fall below the sequence window | A wait of 256 report intervals | A cost that breaks no promise. Documented |
| 16 | Finding 13 recurred under the overlapping faults that had first shown it: 294 shard elections in the 115 s after the last fault, until the run ended | Separate machines, four times the report rate | Fixed in 437bfd4 and 4b08d07: see [election-storms.md](election-storms.md) |

**Finding 14.** In the consensus simulation I moved a group from the nodes 1, 2 and 3 to 1, 2 and 4, while node 2 was cut off. Then I cut off node 4 instead, and restored old copies on 1 and 3.
Node 1 called itself caught up without a committed entry. With the old copy on node 1 alone, nothing went wrong. Only one of the group's present replicas had lost data, and no node had left the cluster, so the promise as written applied.

**Finding 15.** One run of `sim chaos --seed 1` had refused 59,514 copies. Mine refused 1,327, all as `below_window`. To isolate the cause, I killed all aggregators for 17 s in the arena,
with its 1% of hot bands reporting every 75 ms, so that their window covers 19 s. The two versions ran alternately:

| | Refused copies, all `below_window` | Counted share | Copies that got `retry_later` |
|---|---|---|---|
| Before pacing, 1556051 | 13,522; 20,351; 14,104 | 99.977 to 99.999% | 2.8 to 3.5 million |
| With pacing | 186,428; 172,779; 139,869 | 98.1 to 98.6% | Under 1,000 |
| With pacing, and the default of 300 ms; one run | 0 | 100% | 0 |

All promises held in each. In the first run with pacing, 637 bands lacked reports, all of them hot, and every band's shakes were exact. The refusals are counted, and none of those copies was acknowledged.
The lag does not show this wait, because the checker ends a sample when a read shows any later report of the band, and fresh copies go first. That is right for shakes, but `reports` trails until the backlog has drained. The pages now say both.

**Finding 16.** The fix for 13 had been tested with the capped links that seemed to isolate it, and not with the original faults. The capped run now recovers, and the original does not. The gateways never drained,
and the audit reached my timeout of 260 s without saving a history, so that run's answers are unchecked. Each hub used 1.0 to 1.7 cores, against 0.55 under the same audit with single faults.
I suspected the audit's own repeated exports, which was wrong, and could not reproduce it on one machine.
The author of the fix traced it to the simulator's band queries, which grow during an outage, went to every replica, and starved Raft on the aggregator's only thread. The fix changed the product and left those queries alone.

### Changes to checks and fault tests

These are all since b1969ee, and those in `internal/consensus` and the recovery tests since 0be4bf2.

| Change | Verdict |
|---|---|
| `TestRandomFaultsWithFewVoters` skips a data loss after which some disk lists three or more voters, of which a majority lacks data | Accepted: a new test, and the case is finding 14. It skipped 813 losses and injected 42,653 in 10,000 new seeds. Without the exclusion, 10,000 other seeds passed too, so the case is rare |
| `TestRandomFaults` shares its driver with that test | As strict: the same draws, rates, budget and limits. 10,000 new seeds passed |
| The scripts for small groups, and the end-to-end tests of rebuilds | Stricter. The moved test keeps every assertion |
| The test of the relaxed timeouts was deleted with them | As strict: at d891d5a, `internal/consensus` was identical to b1969ee |
| `history_test.go` waits for a read barrier in its setup | As strict: the assertion is unchanged |
| The checker lists examples of missing packets | As strict: the sum is the same |
| `swapped_scores` judges only reads of the current event | Narrower, and necessary. It still rejects the history of finding 12 |
| The new tests for findings 12, 13 and 16 | Each fails when I take its fix out. The fix of 16 changed no existing test, checker or scenario |

### Runs

| State of main | Runs | Result |
|---|---|---|
| d891d5a | single 71; overlap 72; hubs 73; aggregators 74; full and slow disks, with the seed that showed finding 12 | No violation in 125,486 operations |
| d891d5a | The simulator's checker on the arena, under seven single faults | No violation. Lowest section-second 99.993%, lag 507 ms, go-to-light 192 ms |
| d891d5a, 12 machines | The audit under seven single faults | All 21 checks passed, on 28,300 operations |
| d891d5a, 12 machines | The audit under eleven overlapping faults | **Failed:** finding 16 |
| d891d5a, 12 machines | One outage of all hub machines, capped at 250 Mbit/s | Recovered: 5.2 million copies drained in about 16 s, with 6 elections. 966,321 were dropped and counted |
| **4b08d07, after the last fix** | single 81; overlap 82; hubs 83; aggregators 84; full and slow disks again | No violation in 124,029 operations |
| 4b08d07 | Both consensus simulations, with 10,000 new seeds each; 200 trials of each single fault | Passed |
| 4b08d07 | The simulator's checker, as above | No violation in 280 million plays. Lowest section-second 99.993%, lag 279 ms, go-to-light 185 ms |
| 4b08d07, 12 machines | The audit under the eleven overlapping faults | All 19 checks passed, on 27,796 operations. At most 10 shard elections followed the last restart, all within 3 s |
| 4b08d07, 12 machines | The audit under seven single faults | All 21 checks passed, on 28,238 operations |

The runs on one machine had eight cores, at a load average of 20 to 75. This check did not repeat the simulator's checker on 12 machines, so it leaves the 96.7% of the second check unexplained.
Nor did it repeat the capped outage at 4b08d07. The overlapping faults had also passed once in two runs before any fix, so one pass is weak evidence by itself; the fix's tests and its author's runs are the rest.

## The fourth check, at 1215f2d

A fourth model that wrote none of the product read every change since 13a89db, and repeated the audit. Most of those changes act only beyond three aggregators or 64 gateways,
so most runs used larger clusters. It found no wrong answer, no lost report and no broken promise.

### Changes to checks and fault tests

| Change | Verdict |
|---|---|
| `TestSilentLeaderIsLeftWhenItsSuccessorAnnounces` and `TestFreshCopiesPrecedeALimitedBacklog` read the outboxes after the routes, without a flush | As strict: the same batches are expected, and now at once. The first still fails if a lower term wins |
| `TestGetFlushDelay` became `TestGetDelay`; the test of a disconnected client moved | Stricter: the same cases and more |
| The consensus simulation gained seeds with mixed scheduling delays | Stricter. The earlier seeds keep their draws and limits |

I made 15 mutations of the changed code, and the tests of the affected packages caught 12. The code is right in the other three places, but those tests would not notice a regression:

| Surviving mutation | Its effect, by my reading |
|---|---|
| `ingest.Server.Run` never advances `turn` | With over 64 gateways, only one group gets its deferred acknowledgements on time. The others take the connection for stalled after 2 s |
| `serveGateway` does not set `gatewayIndex` | All acknowledgements are written at once again |
| `handleMessage` does not wake the writers after new routes | The resend waits for the next flush |

### What `bench failover` does not show

These runs had six aggregators, 90 gateways and 200,000 copies a second, once each.

| Limit | Evidence |
|---|---|
| The lag is that of band queries. Reads of the totals are only load | With 5 s added to every `ReadTotals`, the worst lag was 128 ms, against 123. A flush interval of 1 s did show, as 1,044 ms |
| `exact` misses a lost copy while another copy of its report is counted, and flushing in groups makes that likely | A gateway that acknowledged and discarded copies without a leader or credit was exact through seven kills. With `--simultaneous-flushes` it had 307 mismatches |
| It only kills, which closes the connections, so no failover waits for the longer timeouts | By reading. The simulator's run below covers pauses and partitions |

### Runs

| Cluster | Runs | Result |
|---|---|---|
| 3 hub machines, 6 gateways | single 91; overlap 92; hubs 93; aggregators 94 | No violation in 103,512 operations and 305 node faults |
| 6 hub machines, 90 gateways | single 103; overlap 105; aggregators 107 | No violation in 132,905 operations and 235 node faults |
| The same, with the race detector | overlap 114 | No violation in 32,700 operations and 41 node faults, and no data race |
| 12 hub machines, 170 gateways | single 110; overlap 112 | No violation in 163,919 operations and 233 node faults |
| 12 hub machines, 170 gateways, 16,000 bands | The simulator's checker under eleven single faults, at 210,000 copies a second | No violation. Every report was counted and every frame on time. Lag 470 ms at p99 and 968 ms at worst |
| The consensus simulation with scheduling delays | 3,000 new seeds | Passed |

The audit's venue had 504 bands that report ten times a second. The eleven faults included a pause, a power loss, both kinds of partition, and a disk and two links chosen to be slow
but near the wider margin, within which a leader now stays: syncs of 200 ms, 95 ms each way, and 60 ms with 10% loss.
All runs were on 6 or 14 cores of one machine, so this check says nothing about real networks or a million bands.

The three surviving mutations now have tests that fail on them, and the benchmark reports the longest wait for the totals.

### On separate machines

At 7193a46, with the earlier plans, on nine machines of 4 cores with an MTU of 60,000: the arena at four times its report rate, with contests, media, rebinding and live input. Each ran once. I made the changes and ran these two; the checks and plans are the independent ones.

| Plan | Result |
|---|---|
| Seven single faults: power loss, both kinds of partition, delay, a slow disk and a pause | No violation in 27,963 operations |
| Eleven overlapping faults, two of them a power loss of all hub machines | No violation in 27,797 operations. Lag is not checked, since it is promised for one fault |

## The fifth check, at ead8259

A fifth model that wrote none of the product tried to break the [fix for the double press](double-press.md), read every change since 461c024, and repeated the audit. All runs were on 14 cores of one machine, at a load average of 6 to 59.

| | Finding | Needed | Evidence |
|---|---|---|---|
| 17 | A hedged press keeps the issue time of whichever copy commits first, not of the first that reached a hub. The new leader's own copy is 75 or 150 ms later | A paused leader, and a client whose first hub is not the next leader | The Go client fired twice in 47 of 87 trials. Without hedging, 0 of 64 |
| 18 | An input hub that is paused between its readings of the venue clock and the wall clock dates the waiting datagrams too early by the pause. Its copy of a press is not paired, and fires | One pause, within a very short window | 2 of 1,426 OSC trials. In the one that was traced, the copy was 850 ms early after a pause of 849 ms. With 3 ms of sleep between the readings, a *single* press fired twice in 15 of 60 trials, and in 16 of 61 at 461c024 |
| 19 | Two BACKs with the same `expected_current` both fire if the show is ahead of that cue, or if that cue is not in the show. `docs/promises.md` says that one does | No fault | From cue 7, `show back --expect 5` fired three times |

### Double presses

The presses were 100 to 250 ms apart and named no cue, except in the console. Between them the leader, the receiving hub or the clock master was killed or paused.
The last two columns pause the leader 15 ms before the second press, at gaps of 160 to 260 ms.

| Sender | Fired twice | Cause | Leader paused, 461c024 | Leader paused, ead8259 |
|---|---|---|---|---|
| Console, mouse | 0 of 94 | | 42 of 43 | 0 of 44 |
| Console, keyboard | 0 of 93 | | | |
| DMX GO channel | 0 of 94 | | 43 of 44 | 0 of 45 |
| OSC | 1 of 94 | Probably 18 | 43 of 44 | 0 of 42 |
| HTTP to one hub | 27 of 95 | That hub was paused, which is the documented limit | 43 of 44 | 0 of 64 |
| Go client | 8 of 95 | Its first hub was paused, and the hedge delay crossed the interval | | 47 of 87 |
| Command line | 7 of 94 | The same in six; a killed leader in one | | |

On a healthy cluster, all 880 deliberate presses fired: 340 and 400 ms apart by default, and faster with `min_go_interval` at 0.1 and 0. BACK ended 30 of 30 chains of follows.
Stop, blackout and the shortcuts behaved as at 461c024. A log of 20,000 entries in the old format gave the same statuses in both versions, also through an old snapshot.

### Changes to tests

Every changed test is as strict as before, or stricter. The default build of `internal/uplink/forward` passes its tests of 461c024, and gives the same trace on the simulated bottleneck.
With the tag `adaptivewindow`, two tests of the fixed window fail.

Of 30 mutations, 9 survived. Five now have tests: two of the issue time in `input.Service`, and three in `show.State`. Four in the console survive its two tests of the desk:
GO without `expected_next`, a guard that ignores the show's `min_go_interval`, a guard that includes Stop, and a shortcut for a disabled button.

### Runs

| Runs | Result |
|---|---|
| single 221; overlap 222; hubs 223; aggregators 224 | No violation in 103,171 operations and 292 node faults. The audit never presses twice, so it cannot see findings 17 to 19 |

## The sixth check, at f852fc9

A sixth model that wrote none of the product repeated findings 17 to 19, read the two commits that fix them, and repeated the audit. All runs were on 16 cores of one machine, at a load average of up to 120.

| Earlier finding | Now |
|---|---|
| 17 | Fixed for the Go client: 0 of 84 trials fired twice |
| 18 | Fixed: 0 of 118, with 3 ms of sleep in half of the readings. With the repetition disabled, 11 of 120 |
| 19 | Fixed: from cue 7, `show back --expect 5` is refused every time |

| | Finding | Needed | Evidence |
|---|---|---|---|
| 20 | The console hedges after 200 ms without `Request-Age-Ms`. Two operators who press GO or BACK within 0.3 s fire twice, if the second screen already shows the first press. The operator guide says that they fire once | The second console's hub is paused | 47 of 52 trials, at gaps of 160 to 270 ms. With the header added as an experiment, 0 of 35. With the leader paused instead, 0 of 60 |
| 21 | The console omits `expected_current` during any wait, however long. A BACK from a screen that is behind then goes back a second cue. The operator guide says that it is ignored | A pending automatic cue, and a screen that is over 0.3 s behind | With `auto_continue: 60`, 10 of 10 trials. At a6f77c9, 0 of 10 |
| 22 | `Access-Control-Allow-Headers` lacks `Request-Age-Ms`, so a page that follows `docs/api.md` cannot retry at another hub | No fault | In Chromium the request fails with the header, and succeeds without it |
| 23 | An age beyond the venue time is clamped to frame 0, so all such presses count as one | Bad input | With 3,600,000 on a new cluster, the second of two GOs 600 ms apart was ignored. Fifteen malformed or overflowing values gave 422 and changed nothing |

### Other presses

| Trials | Result |
|---|---|
| Mixed faults, as in the fifth check | Fired twice: Go client 0 of 74, OSC 0 of 74, DMX 0 of 74, mouse 0 of 70, command line 1 of 75. None failed to fire |
| Command line, leader killed | 0 of 130. With four clusters on two cores, 21 of 100: uneven process startup had put those requests 276 to 603 ms apart. That probably explains the one above, which was not traced |
| Two consoles, no fault | 1 of 32, at a gap of 266 ms. The guard counts whole frames, so 0.3 s ends between 267 and 300 ms |
| Deliberate presses by the Go client, command line, OSC and DMX | All 560 fired |
| Deliberate presses in the console | 201 of 320 fired while the cores were overloaded, and 320 of 320 on cores of their own. Under a deliberate overload, 80 of 160, and 55 of 160 at a6f77c9, with the notice that the press had already taken effect |
| BACK in the console during a fast chain or loop | It ended 26 of 30 while the cores were overloaded, and 30 of 30 on cores of their own |

### Changes to tests

Replacing `TestBackWorksIfTheShowIsAheadOfTheScreen` was right, since it asserted finding 19, and its replacement is stricter. One assertion was lost: `TestSecondOperatorGoesBackOnce` checked that BACK from a screen that is behind ends a loop.
The console now provides that, and has no test of it. The other changed tests are as strict as before.

Each fix's test fails without the fix. Of 17 mutations, 6 survive the tests of their package, or of the console's desk:
the console always sends `expected_current`; `poll` does not call `readClocks`; and `State.Back` accepts a mismatch during a wait, compares with `Position.Next`, omits `NormalizeText`, or indexes beyond the last cue.

### Runs

| Runs | Result |
|---|---|
| single 331; overlap 332; hubs 333; aggregators 334 | No violation in 103,247 operations and 259 node faults |

## The seventh check, at ad7fe7d

A seventh model that wrote none of the product repeated findings 20 to 23, read the commit that fixes them, and repeated the audit. All runs were on 20 cores of one machine, at a load average of up to 48.

| Earlier finding | Now |
|---|---|
| 20 | Fixed: 0 of 115 trials fired twice at gaps under 267 ms. From 267 to 299 ms, where the guard's whole frames end, 6 of 10 did, and from 300 ms, 4 of 4. None failed to fire |
| 21 | Fixed: 0 of 10 with `auto_continue: 60`, and 0 of 10 without |
| 22 | Fixed: in Chromium, a request to another hub with the header succeeds |
| 23 | Fixed: with each of three ages beyond the venue time, two GOs 600 ms apart both fired |

| | Finding | Needed | Evidence |
|---|---|---|---|
| 24 | `hasChainJustLeft` accepts a cue that was left by GO or by go to cue, not only by a follow. `docs/shows.md` promises 409 | No fault. The new cue is automatic, and the BACK comes within 1 s | GO from the manual cue 50 to 51, and BACK on a console 50 ms later, landed on 49 in 8 of 10 trials. After `show goto 90`, `show back --expect 50` landed on 49 in 3 of 3, even as the second BACK from 50. At be66744 every such BACK gave 409. In the state machine, a cue of the previous show is accepted too |
| 25 | BACK gives 409 for a cue that a chain left within the last second, if the chain has since reached a manual cue or been stopped. `docs/shows.md` states no such exception | No fault | Both in the state machine, and the first on a cluster. Nothing fires |

### Other presses

| Trials | Result |
|---|---|
| Two BACKs with the same `expected_current` and only follows between them, in 20,000 random shows | The first fired 19,961 times, always restoring the cue before the named one. The second never fired |
| BACK in the console during a fast chain or loop | It ended 30 of 30 |
| Deliberate presses in the console | 307 of 320 fired. The other 13 were keys 120 ms apart with `min_go_interval: 0`, ignored with a notice, probably because a reply took longer than the gap under load. That run was not traced. In a traced run of that setting, replies took at most 55 ms and 240 of 240 fired |

### Changes to tests

No assertion was removed or weakened. Five of the six surviving mutations now fail a test, and the sixth, that the console always sends `expected_current`, is now the design.
Of 9 new mutations, 3 survive the tests of their package or of the console: the console omits `expected_current` during a wait, which is finding 21; the hub accepts an age beyond the venue time, which is finding 23;
and `hasChainJustLeft` does not look the cue up, which changes only the text of the 409.

### Runs

| Runs | Result |
|---|---|
| single 441; overlap 442 | No violation in 51,057 operations and 153 node faults |

## The eighth check, at 6897b2b

An eighth model that wrote none of the product repeated findings 24 and 25, read the commit that fixes them, and repeated the audit. All runs were on 14 cores of one machine.

| Earlier finding | Now |
|---|---|
| 24 | Fixed: 409 in 9 of 9 trials on the command line and 10 of 10 in the console. In the earlier probe's 20,000 random shows, none of 18,830 BACKs named a cue that no follow had left, or fired twice |
| 25 | Fixed: BACK is accepted after the chain has reached a manual cue, on a cluster and in the state machine, and after Stop, in the state machine |

A new probe compared the state machine with a model of the documents: 8,000 random shows with single cues, edits, loads and 64,000 JSON snapshots, and 896,000 presses that named a cue.
No press restored or fired a wrong cue, none fired within the guard, no BACK fired twice, and no snapshot changed an answer. It found the following, none of which needs a fault.

| | Finding | Promised? | Evidence |
|---|---|---|---|
| 26 | After Stop, two GOs with the same `expected_next` both act: the first resumes and the second fires the next cue | Yes: the operator guide says that a press that has already been carried out is ignored. It needs a gap beyond `min_go_interval` | `stop`, `go --expect 6`, and the same 0.5 s later, reached cue 6 in 3 of 3 trials on a cluster. 640 cases in the probe. The same at ea2b0ae |
| 27 | A single cue during or after a chain makes BACK give 409 for a cue that the chain left within the last second. `FollowCount` counts follows, but bounds a search of `History`, which holds single cues too | Yes: `docs/shows.md` states no exception. Nothing fires | 3 of 3 on a cluster, and 0 of 3 without the single cue. 1,304 cases in the probe. At ea2b0ae, BACK after a cue for one section was accepted |
| 28 | If a jump makes a cue the next one again, a second GO with the same `expected_next` fires it again | By the wording of `docs/promises.md`, but the request is identical to a deliberate GO. It needs a gap beyond `min_go_interval` | 5,382 cases in the probe, whose shows are full of jumps. A cue whose `next` is itself fired twice at ea2b0ae too |
| 29 | When nothing fires, the answer can be the wrong one of `repeated` and 409. After BACK and `goto 6`, `back --expect 7` is a repeat. After BACK from 3 and an edit, `back --expect 3` can give 409 | Yes, but only the status and the notice differ | 848 and 396 cases in the probe |

An edit that deletes the current cue also ends the acceptance of a chain's cues (67 cases, 409). The documents do not cover that.

### Changes to tests

No assertion was removed or weakened. Four tests of double presses now run with a follow pending, and each still fails with the mutation of the fix that it covers.
The two surviving mutations of findings 21 and 23 are now caught. So are five of `FollowCount`, and one of the limit of 1 s. The new unit test fails at ea2b0ae.

### Runs

| Runs | Result |
|---|---|
| single 551; overlap 552 | No violation in 52,522 operations and 145 node faults |

## The ninth check, at 9401c42

A ninth model that wrote none of the product repeated findings 26 to 29, read the commit that addresses them, and repeated the audit. All runs were on 14 cores of one machine.
The model of the documents now also sends `resume_only`, as the console and `show resume` do: 8,000 random shows and 1,408,000 presses. No press restored or fired a wrong cue, none fired within the guard, and no snapshot changed an answer.

| Earlier finding | Now |
|---|---|
| 26 | Fixed for the console and for `show resume`: 3 of 3 each on a cluster. In the model, no cue fired in 1,478 pairs of resumes, nor from 4,169 screens that were behind. Two `go --expect 6` still resume and fire (3 of 3), as `docs/shows.md` now says |
| 27 | Fixed: accepted in 3 of 3 on a cluster. The model's 1,273 cases without a deleted current cue are now 0. The 96 with one still give 409 |
| 28 | Unchanged, and stated in `docs/shows.md`, but see finding 31 |
| 29 | Unchanged: 856 and 400 cases, in which only the status differs |

| | Finding | Promised? | Evidence |
|---|---|---|---|
| 30 | Hubs of different builds apply one log entry differently. An older hub drops `resume_only` when it decodes the entry, and fires the next cue. Its API refuses the field with 422, and the console now sends it with every GO | `docs/install.md` says to upgrade one machine at a time, and `docs/promises.md` promises one order of cues. It needs hubs of both builds | With hub/0 at 9401c42 and two hubs at 6897b2b, `stop`, `resume`, `resume` left hub/0 at cue 5 and the others at 6, in 3 of 3 trials. After one more GO they were at 6 and 7 |
| 31 | The exception for finding 28 is missing from the operator guide. `docs/promises.md` covers an `expected_next` that the first press "has made false", even if a follow makes it true again | Yes, by the wording of both. The cue fires twice. It needs a gap beyond `min_go_interval` | If 2 is followed by 3, whose `next` is 2, two GOs 0.5 s apart from a console that showed 2 as next fired 2, 3, 2, 3, in 3 of 3 trials. In the model, 1,708 such cases, and 3,604 of a cue whose `next` is itself |
| 32 | After Stop, loading another show or deleting the current cue clears `stopped` but leaves the fade frozen, so `resume` does nothing | Yes: "Resumes after `stop`". Nothing fires | Both in the state machine. The commit did not change loading |

Two more differences fire nothing. If an edit changes the next cue during Stop, a console that is behind gets 409 or `repeated` and does not resume (195 cases). `show resume` without a Stop says that it repeated an earlier press.

### Changes to tests

No assertion was removed or weakened. Both new tests and the extended one fail without their fixes. Of 8 mutations, 7 are caught.
Removing the check of `FollowCount == 0` survives the package's tests, although `back --expect 5` after loading another show then restores that show's cue 4.

### Runs

| Runs | Result |
|---|---|
| single 661; overlap 662 | No violation in 51,914 operations and 150 node faults. The audit does not send `resume_only` |

## On separate machines, at 176b294

The plans and the nine machines of the earlier run, once each.

| Plan | Result |
|---|---|
| Seven single faults | No violation in 28,296 operations |
| Eleven overlapping faults | **No verdict**: the totals probably stayed unavailable after the last power loss. [archived-reads.md](archived-reads.md) has the cause and the fix |

The overlapping plan was not repeated on separate machines after that fix. In network namespaces at the same load, two audits of 3eb90a1 with 24 losses of all hub machines had no violation.

Three of the local runs in that search, all on an overloaded machine, had 2 to 4 violations of `frames`: a live frame that mixed two source frames. One ran at a load average of 80, and two at about 100 with the input hub's link being cut and restored.
The promise assumes that no packet of the frame is lost, and I take it that some were. I did not trace them.
