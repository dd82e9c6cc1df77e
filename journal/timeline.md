# The timeline holds complete states

## Problem

Two hubs feed each gateway, which takes the first copy, so every hub must render the same bytes for a frame. That includes a hub that restarted a second
ago and has only a snapshot. Layers, fades, the master and blackout all depend on history.

## Options

These were compared on paper; only the third was built.

| Option | Consequence |
|---|---|
| Keep a mutable desk state and step it each frame | Hubs render 500 ms ahead and render again after a cue, so the state needs rollback. A restarted hub cannot rebuild it |
| Store commands and replay them for each frame | Pure, but cannot be pruned: a section cue from an hour ago may still be visible |
| **Each command appends the complete state from its start frame on** | A frame needs one binary search. Anything older than 30 s can go. Entries share their looks in memory |

The revision of a frame is then the log index of its entry, and "the timeline as of a revision", which the checker needs, is a prefix of the entries.
Start frames never fall, even when a new leader's clock is a few milliseconds behind; otherwise a later command could start earlier and the prefix rule would break.

## Integer rendering

Go may fuse a multiplication and an addition on arm64, and `math.Atan2` and `math.Sin` then differ in the last bit from amd64. One differing bit can flip a
seat between two hubs' copies. So each seat gets five 16-bit coordinates once, from an integer arctangent (within 0.1 degree) and the exactly specified square root,
and effects use only those. `TestOutputIsPinned` holds a hash of all eight effects.

`go test ./internal/downlink/render -bench Render`, 62,000 seats tile by tile, AMD EPYC shared with other work, one run, in ns a seat:

| solid | wave | rainbow | sparkle | noise | text | leaderboard | crossfade of two | 100 section cues |
|---|---|---|---|---|---|---|---|---|
| 3.1 | 4.6 | 4.4 | 13.4 | 2.9 | 5.4 | 1.9 | 10.6 | 124 |

`noise` at the arena is 0.5% of a core, so rendering is not the hub's bottleneck. Lighting sections one by one was: every layer was shaded for every seat and then
masked. Listing a tile's few sections first and skipping the layers that miss them took that case from 124 to 34 ns a seat (one run each, the second with the flash limiter).

## What changed later

- **The cap on visible cues** was 32, removing the oldest. Lighting a 33rd section would have darkened the first. Section cues are now cheap, so the cap is 256,
  and the 32 applies only to whole-venue layers, which accumulate when fades overlap.
- **Snapshots repeated each look in every entry**: 1,024 entries of 32 cues of 64 KiB is 2 GiB in the worst case. Looks are now stored once, by cue.

## The desk

GO, BACK and the rest are pure functions of the state and the leader's stamp, so a preview runs the same code without a cluster.

- **Follows.** They could be entries scheduled in advance, which would continue without a quorum. But start frames never fall, so a blackout could not be placed
  before a scheduled entry. The leader instead submits each follow 150 ms ahead, naming its frame; a second leader's copy is refused, and a late one keeps its time base.
  The cost is that a show does not advance without a quorum.
- **Double presses.** `expected_next` alone fails: the first press is acknowledged in about 10 ms, the console updates, and a bounce 100 ms later names the new cue.
  A time window alone fails for a second operator who is a second behind. Both are used, and [double-press.md](double-press.md) has what an election does to them.
- **Found by tests:** deleting the current and the next cue in one edit rewound the show to its first cue, and the YAML library truncated `repeat: 1.5` to 1 without an error.
  An unquoted `color: #ff0000` is a comment and would have given the default white, so any null in a show file is an error.
- **Validation was quadratic.** Building each cue's complete look took 1.5 s for 2,000 section cues; one pass takes 0.09 s.


## Timing through the API and the command line

Three hubs on one loaded machine, worst of three, in ms. Each figure includes starting `curl` or `serinth`, which is most of the small ones.

| Operation | 62,000 seats | 1,000,000 seats |
|---|---|---|
| Load 2,000 cues: API, command line | 159, 296 | 238, 390 |
| GO: API, command line | 20, 30 | 26, 248 (seconds after a venue import) |
| Go to cue, blackout: command line | 36, 37 | 36, 31 |
| Read the playback: API | 22 | 19 |
