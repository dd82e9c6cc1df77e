# A console that outlives its hub

## Problem

The page is served by a hub that may die between two GOs, must fire each GO once, must show 30 frames a second of up to a million seats,
and may have no build step. A browser adds two constraints: `EventSource` cannot send a bearer token, and over plain HTTP
it opens only six connections to one address, shared by all tabs.

## Decisions

**Hedge every request; do not detect failure.** A killed hub refuses at once, but a paused one never answers, so waiting for a timeout
would make the operator's GO late by that timeout. A command goes to a second hub after 200 ms under the same idempotency key, and whichever
hub answers becomes the current one. GO also names the cue that the operator saw as next.

**Poll; stream only the picture.** Streams for totals, leaderboard, playback and the picture would hold four connections, and a second tab would
leave none for GO. Polls take turns, three at a time. Sequential linearizable reads also cannot step back, so the page needs no code to hide a falling
total, which could hide a real violation. The leaderboard screen has no commands and there may be hundreds, so it does use the shared streams.

**Plain modules and a 2D canvas.** A framework would need a build step or a vendored copy. WebGL was not built: writing 100,000 dots into
an `ImageData` already holds 30 fps in headless Chromium. All text goes through text nodes, and the linter bans `innerHTML`.

## Measurements

Headless Chromium on a shared machine with a load average near 60, two runs of each size, before and after the fixes below. The 62,000 column is the
demo. For 1,000,000, a festival's seat file was imported into a cluster with 2,000 live bands, so it times the seats and not a million bands' results.

| | 62,000 seats | 1,000,000 seats |
|---|---|---|
| Import, from the click to its confirmation | 526, 354 ms | 4.9, 7.6 s |
| Page load to the seat map | 383, 331 ms | 580, 476 ms |
| Picture | 30 fps | 30 fps |
| GO to the new current cue, six presses | 10 to 20 ms | 13 to 85 ms |
| GO just after the console's hub is paused | 216, 219 ms | 213, 213 ms |
| GO just after the console's hub, the leader, is killed | 61, 66 ms | 128, 108 ms |
| A map | 82, 162 ms | 322, 254 ms |
| Export of the bindings | 131, 148 ms | 973, 832 ms |
| Longest main-thread task | 63, 68 ms | 906, 77 ms |

## What the measurements and screenshots changed

- The 906 ms task came while a 42 MB file was converted to base64 and JSON. The body is now assembled from slices as a `Blob`.
  The second import was slower overall; with one run each on that machine I cannot say whether slicing is the cause.
- The table of 640 gateways took 331 ms to appear. It now shows 100, faulty ones first, with a filter: 71 ms.
- With its hub paused, the picture was gone for 2 s while commands had long moved. A stream now leaves a hub 200 ms after the other requests do,
  and the worst second has 16 frames.
- Without a quorum, waiting commands and polls can fill all six connections for 5 s, and an evacuation would queue behind them. It now cancels
  every other request first. With two of three hubs killed and eight GOs waiting, it was confirmed in 180 ms.
- That same screenshot showed three notices of "Not confirmed" under the evacuation banner, which read as if the evacuation had failed.
  Notices now name their command.
- Alerts pushed the demo's buttons away from the pointer, and gaps between 2-pixel dots made moiré that looked like lost packets.

## A GO that vanished after a failover

CI failed once in `TestConsoleRunsAShowFromImportToExport`: the console's hub was killed, GO was pressed twice, and the first cue stayed current for 90 s. That looked like a command lost in the failover.

A copy of the test recorded every reply to GO. In its first 60 runs none failed, but the two cues always started 9 to 11 frames apart, and `min_go_interval` ignores anything under 9.
In 100 further runs, four failed. Each time the presses came 261 to 266 ms after the first GO, and the new leader answered both within 17 ms with `"repeated": true`.
So the first cue's way to the bands, the kill and the election together had become shorter than the guard. The hubs had done what the manual says.

- The test now waits for the interval to pass *before* the kill, so the GO follows the kill as closely as it did. Setting the interval to 0 would have been shorter, but would have left the default untested in a browser.
- The console ignored `repeated`, although the command line prints it. An operator who pressed twice on purpose had no more to go on than I had. It now shows a notice.
  It must not read as a failure: "GO was ignored" after a bouncing key would invite another press, which would skip a cue. My first text, "because a cue had just started", was false after a resumed fade.

An independent review of that change confirmed the diagnosis, and found two more things. Neither version of the test noticed a console whose commands try only one hub, because its polls
had left the dead hub before the GO. The test now pauses the hub, presses, and kills it afterwards. And a double press could fire twice: see [double-press.md](double-press.md).
