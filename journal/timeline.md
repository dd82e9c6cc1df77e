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

`noise` at the arena is 0.5% of a core, so rendering is not the hub's bottleneck.
