# Screens and consoles that cost the show nothing

## Problem

Two hundred leaderboard screens polling four times a second would be 800 linearizable reads a second on every aggregator. A console wants 30 frames a second and a map of every seat.

## Design

One poller for each kind of stream runs while it has a listener, and each result is encoded once. A stream keeps only the newest result, so a slow client skips and nothing queues.

The one trap is the first event. The shared result may be older than what the client saw on another hub a moment ago, so totals would step back at a reconnection. Each stream starts with a read of its own, and takes only shared reads that began after that one ended.

Frames are rendered for every K-th seat, at most 100,000 of them. Maps come from one export of the bands, spaced at ten times its own duration. Each class of request has its own pool, so screens cannot keep a cue out, and cues waiting for a quorum cannot keep the evacuation out.

## Measurement

The arena on 7 cores, alternately without and with 200 leaderboard streams plus one console (frames, totals, maps, cluster state), all on one hub. I did not build the polling version.

| | Without | With |
|---|---|---|
| On-time share | 100%, 99.999997%, 99.999999% | 99.999995%, 99.999997%, 99.999996% |
| Worst section-second | 100%, 99.993%, 99.993% | 99.993% in all three |
| Totals lag at p99, ms | 94, 88, 96 | 82, 88, 90 |
| CPU of all hubs in 40 s | 26.3, 23.1, 25.7 s | 25.2, 26.9, 27.2 s |
| CPU of all aggregators | 15.7, 12.6, 15.8 s | 12.8, 14.3, 14.9 s |
| Largest hub | 70, 70, 71 MiB | 101, 103, 101 MiB |

Only memory differs by more than the runs do among themselves.

## The first read

At the festival a hub's first totals took 258 ms, and later ones 19 to 39. A hub that has never read has no streams, does not know the leaders, and lacks the section tables.
To separate that from the client's own TLS handshake, I timed reads on an open connection to each of six hubs, with twelve aggregators and 30,000 bands on one machine, in three alternating runs.

| Version | First read of 18, ms: median and range |
|---|---|
| Before | 12.9 (9.0 to 27.3) |
| Each hub reads the totals every 5 s | 4.2 (3.0 to 11.6), the same as its later reads |

Dialling at start would have removed only the handshakes. A periodic read also follows changes of leader and of sections, and is five lines. It was not measured at a million bands.

## Rankings after many swaps

Every leaderboard or contest read replayed all swaps and read all their bands, and only the read of the leaders was shared. It had not been measured.

I ran the arena (62,000 bands, three hubs, three aggregators) on ten cores of an AMD EPYC, made the swaps through the API, and read
`/v1/leaderboard` from one hub in closed loops for 4 s. That hub was restarted with each version in turn, three times. The replacement bands were not simulated,
so they never reported, and the old bands kept shaking. Each cell is the median latency of a run, in ms.

| Swaps | Readers | Before | Shared | Shared, with fewer copies |
|---|---|---|---|---|
| 0 | 1 | 2.1, 2.4, 2.5 | 2.1, 2.5, 2.6 | |
| 0 | 50 | 3.9, 4.5, 4.8 | 4.5, 4.7, 4.7 | |
| 1,000 | 1 | 5.5, 4.7, 3.9 | 5.0, 4.0, 4.3 | |
| 1,000 | 50 | 52, 46, 39 | 10.4, 7.6, 8.3 | |
| 50,000 | 1 | 128, 138, 178 | 118, 170, 162 | 110, 144, 124 |
| 50,000 | 50 | 1,500, 1,731, 2,785 | 228, 295, 295 | 201, 267, 238 |

With 50,000 swaps and 50 readers, the hub used 4.0 to 6.0 cores before and 1.4 to 1.5 after, and the aggregators 1.6 to 1.7 and 0.5 to 0.8.
In the third old run 13 reads failed. Without swaps, 50 readers got 10,406, 9,401 and 8,124 reads a second before, and 9,157, 8,911 and 8,545 after:
the extra goroutine hand-off may cost a few percent.

| Option | Verdict |
|---|---|
| **Share the replay, the read of the bands and their sort, for each event or contest** | Chosen. The key has no limit, so screens of different lengths share too. A reader passes its own barrier and takes only a read that starts afterwards, which is why 50 readers wait about twice as long as one |
| **Index the bands instead of copying them into a map, and allocate the result once** | Kept; the last column |
| Cache the replay until the next swap | Not built. I expected the replay to dominate, but it was 16% of the read's CPU time; merging was 38% and sorting 31% |
| Cache the ranking for a short time | Not built. It would miss an acknowledged swap, or show a lower score than another hub has |
| Read only the bands that can rank | Not built. A replacement's score is its own count plus what it received, and only its shard knows the first |

One read still costs time in proportion to the swaps. Removing that needs the shards to hold the transfers, which changes their stored state.
