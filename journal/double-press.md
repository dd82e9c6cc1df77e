# A double press with an election in between

## Problem

A reviewer clicked Back twice in the console, 157 ms apart, and paused the leader between the clicks. In 4 of 12 runs the show went back two cues. The guard compared the times at which
the *leader* received the presses, and the election had moved the second past 0.3 s. The promise that a double press fires one cue was broken by a single fault.

GO had the same fault, and `expected_next` did not cover it: the first press is confirmed in 10 ms, so the second names the new next cue. A test that takes the quorum away between two GOs skipped a cue on its first run.
OSC buttons and the DMX GO channel name no cue at all. The audit had missed this, because its operators always name a cue and never press twice.

## Options

| Option | Verdict |
|---|---|
| `expected_current` for BACK | Not enough, for the reason that `expected_next` is not. Added for a second operator whose screen is behind |
| Compare the times at which the presses reached *any* hub | Chosen. It covers the API, the command line, OSC and DMX without a change to any sender |
| Compare only those times | Rejected. An operator who sees nothing for a second presses again, and both would then fire together. A press is ignored if either pair of times is close |
| A header with the age of a hedged request | Rejected at first, because it misses a hub that stalls for less than the hedge delay and then answers. That was wrong: see below |
| The sender's own timestamp in the request | Rejected. Senders' clocks differ, and a retry with `--key` would have another body |
| The console times its own presses | Added. It is the only place that knows when the key went down. It repeats the default of 0.3 s in JavaScript |

Each control entry now carries `issued_at`, the submitting hub's venue time. Desk input passes the time at which the datagram arrived, since its commands wait in a queue behind each other.
An entry without the field uses the leader's time, so existing logs replay as before.

## The first fix was not enough

The [fifth check](promise-check.md#the-fifth-check-at-ead8259) pressed twice through every interface on real clusters, and found three more ways to fire twice.

| Finding | Cause | Change |
|---|---|---|
| 17. The Go client fired twice in 47 of 87 trials with a paused leader | Each hedged copy got its own issue time, and the new leader's copy, 75 or 150 ms younger, committed first. My test had used a single hub | The client sends `Request-Age-Ms` with every attempt, and the hub subtracts it |
| 18. A single OSC press fired twice, 2 times in 1,426. This fault was older than the fix | The listener read the venue clock and then the wall clock. A pause between the two misdated its copy, which then did not pair with the other hub's | It repeats both readings if they took over 1 ms |
| 19. `back --expect 5` fired three times from cue 7 | I had made a mismatch of `expected_current` harmless unless the show had gone back, so that a screen that is behind could still end a chain of follows | A mismatch never fires, as for GO. |

The check after that found four more.

| Finding | Cause | Change |
|---|---|---|
| 20 and 22. Two consoles fired twice in 47 of 52 trials when the second one's hub was paused | The console hedges after 200 ms, and I had given the header only to the Go client, thinking that the console's own guard was enough. CORS did not allow the header either | The console sends it too |
| 21. BACK from a screen that was behind fired twice in 10 of 10 trials | To let BACK end a chain, the console left out `expected_current` during any wait, even one of 60 s | The console always sends it. While a follow is pending, the hub also accepts a cue that was left within the last second, and goes back from *that* cue. The wait ends, so a second such BACK is a repeat |
| 23. An absurd age gave frame 0, so two such presses counted as one | | An age beyond the venue time is ignored |

Going back from the actual cue would have been simpler, but from 6 a BACK that names 5 would land on 5, and its repetition would then match.

That rule was wrong too (finding 24). "A follow is pending" did not mean that a follow had left the named cue: after `goto 90`, `back --expect 50` jumped to 49. The position now counts the follows since
an operator last fired a cue, and only the cues that those left are accepted. Every other firing resets the count, BACK included, so no pending follow is needed, and a chain that has just ended counts too (finding 25).
Single cues among the follows used up that count, so BACK was refused (finding 27); the search now skips them.

A GO that resumes leaves the next cue as it was, so a second operator's GO with the same `expected_next` fired that cue (finding 26). I had seen that by reading, and wrongly filed it as harmless.
The request cannot say "resume" by naming the current cue, since that already means a GO that came too late. It has `resume_only` instead, which the console sets while it shows *Stopped*.

Findings 19, 21, 24 and 27 were all made by my own previous attempt at `expected_current`. I had tested examples; a model of random presses found the last ones at once.

## The format version

I first kept the control log at version 1, since nothing has been released, and loosened the contributing rule to match. A check then ran one new hub with two old ones, as a rolling upgrade would (finding 30).
The old hubs dropped the unknown `resume_only` and fired a cue that the new one did not, in 3 of 3 trials. The rule had been right: an older hub stops at an entry of a newer version, but only if the version rises.
It is now 2, and the rule also names a change in how a command is applied. The price is that this upgrade needs all hubs restarted together.
With an old leader and one new hub, the leader then refused the new hub's commands. The evacuation file and the membership cache had shared the constant, and would have been ignored by an older build; they now have their own.

## What remains

A script that names no cue, and whose second request is held up in the network or in the socket of a paused hub, fires twice. No hub can tell that from two deliberate presses.
So does a second GO whose `expected_next` is true again after a jump (finding 28). After an edit or a go to cue, a BACK that fires nothing can get `repeated` where 409 would be more exact, or the reverse (finding 29).
Loading another show during a stop leaves a frozen fade that `resume` no longer reaches (finding 32). OSC and DMX have no `resume_only`.

## Other tests that the review corrected

| Test | Fault | Change |
|---|---|---|
| `TestLearnerStartsEvacuationWithoutVoters`, `TestShowWithMediaSurvivesTheLossOfTheLeader` | `Inject` returns 100 ms before its fault, so the command under test ran while the hub was still alive | They wait for the exit. Both still pass |
| `TestRebuildFromAnOldDiskPassesWhatTheBandsHaveSeen` | It assumed that hub/0 had a cue that only a majority must have | It reads from hub/0 first |
| The UDP group's, the crowd's and the console's input test | They picked ports that something else could take; the crowd's drew one twice in 45 of 50,000 trials | A retry outside the simulator's range, a reservation, and a loopback address of its own |
