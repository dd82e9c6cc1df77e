# A plain log instead of Pebble

## Problem

Six shard replicas on one aggregator each append a few kilobytes twenty times a second, and all three aggregators together may use 0.15 core.
A sync is the most expensive thing that a commit does, so all groups must share one. The plan named Pebble, unless a plain log measured better.

## Options

One commit holds an entry for each of six groups. Every 16 MiB the old entries are dropped: by a range deletion in Pebble, by a checkpoint in the plain log.
Random data, ext4 on a virtual disk, a machine shared with other work, three alternating runs each; the ranges cover all three. The program was a throwaway module.

| Store | Commit | Median | p99 | Process CPU for each commit | Bytes written for each byte | RSS |
|---|---|---|---|---|---|---|
| Pebble v2.1.7, default options | 20 KB | 420 to 1,104 µs | 2.1 to 5.8 ms | 446 to 769 µs | 3.35 | 39 MiB |
| Plain log, appending | 20 KB | 612 to 1,036 µs | 2.4 to 5.8 ms | 302 to 487 µs | 1.20 | 29 MiB |
| Overwriting a file of zeros, no framing | 20 KB | 286 to 476 µs | 1.2 to 3.3 ms | 167 to 271 µs | 1.20 | 23 MiB |
| Pebble | 408 KB | 1,792 to 1,981 µs | 9.4 to 13.6 ms | 3,075 to 3,527 µs | 2.85 | 48 MiB |
| Plain log, appending | 408 KB | 1,393 to 1,997 µs | 9.7 to 13.2 ms | 793 to 1,145 µs | 1.01 | 26 MiB |
| Overwriting | 408 KB | 1,009 to 1,252 µs | 4.4 to 4.6 ms | 661 to 732 µs | 1.01 | 23 MiB |

I expected the plain log to win on latency too. It did not: at 20 KB Pebble's median was lower in two runs of three, probably because it recycles its
write-ahead files, and a sync that does not extend a file skips the file system's journal. The third row confirmed that cause for a plain file.
So a small frame that reaches the end of the log is now followed by up to 256 KiB of zeros:

| Commit | Appending: median, CPU | With zeros ahead: median, CPU |
|---|---|---|
| 2.4 KB | 594 to 907 µs, 289 to 393 µs | 193 to 341 µs, 97 to 188 µs |
| 7.2 KB | 451 to 481 µs, 198 to 209 µs | 244 to 256 µs, 119 to 133 µs |
| 20 KB | 518 to 636 µs, 236 to 307 µs | 247 to 287 µs, 129 to 166 µs |

The cost is that small commits are written twice. `getrusage` reports 6 to 28 times the bytes, which I take to be accounting by whole large folios,
since the syncs got faster; I did not check it at the device. Frames over 32 KiB get no zeros, so a saturated aggregator does not pay.

## Decision

The plain log. It uses about a third of Pebble's CPU at both sizes, and adds no dependency. Three properties mattered more than speed:

- **Damage is ours to handle.** A node must start from a damaged log, say so, and keep the intact beginning. `TestEveryFlippedBitIsDetected` flips every bit.
- **There is one file.** All live entries are in memory, so compaction is "snapshot every group, write what is left to a new file, rename". There are no segments to track.
- **A failed sync need not stop the node.** The plan said that it must, because the kernel may drop the dirty pages and report success next time.
  But the same checkpoint replaces the file without trusting any of it. A node on a full disk acknowledges nothing, keeps rendering, and recovers by itself.
  The first version retried every 100 ms and encoded up to 16 MB each time, which was found as the peak of aggregator memory in fault runs. It now tests the disk with one byte, and backs off.

Nothing is queued for the disk. When a write finishes, the next is built from whatever the logs hold that the file does not, so a stalled disk needs no buffer.

## Snapshots

A snapshot is encoded on the goroutine that applies entries, and written, read and sent on others, over its own stream. The library gets only its header:
it clones a snapshot's data at least twice. A received snapshot is stored before the library sees it, so a large one never holds up the shared log.
With 1,000,000 bands on three saturated aggregators (snapshots of 11 to 14 MB for each of six shards), `bench ingest` resent no copy, and its p99 was 168 ms; one run.

The simulation found one bug here. After storing index 92 had failed, the store refused index 91 from the next leader, in case the file held 92.
The follower then stayed behind for good. Nothing relies on a snapshot that failed, so only successes count now.
