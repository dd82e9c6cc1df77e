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
