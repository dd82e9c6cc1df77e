# The checker: score where the bands are

**Problem.** The arena makes 1.86 million plays and 200,000 verdicts a second, the festival sixteen times that, and each machine
may return 50 KB. Several definitions in the summary are global ("the newest revision that any band played", "99% of eligible
seats", percentiles of one frame), which suggests a central checker.

**Options.**
1. Stream every play to one checker: 24 bytes a play is 720 MB/s at the festival. Rejected by arithmetic.
2. Write traces and check afterwards: 216 GB for five minutes. Rejected by arithmetic.
3. Score in each crowd and keep only what is undecided. Chosen.

**How each global figure became mergeable.**

| Figure | A region keeps | Error after merging |
|---|---|---|
| Right revision | Plays of an older revision, by frame and section, as misses; and the first frame of each revision it played | None, except that "played in frame f" is read as "played at or before f" |
| Go-to-light | For each revision, the bands still waiting, each time that count falls by a tenth | Can only overstate |
| Spread | For each second, the lowest 0.1st and highest 99.9th percentile of its frames | Can only overstate: it joins 30 frames and all regions |
| Section-second | Expected and missed counts | None |
| Exactly once | Runs of heard and acknowledged (boot, sequence) keys for each band | None |

**True time.** A frame's true instant comes from the master and offset that `/v1/clock` publishes, applied to the simulator's
own model of that master's oscillator. No node's estimate enters. My first plan counted 30 slots in each second of reference
time. With 50 ppm of drift a frame crosses a slot boundary every 11 minutes and would have been scored as a whole frame missed,
3.3% of a section-second. The scorer walks frame numbers instead, and jumps when an epoch begins.

**Lag without becoming the load.** If every region polled every 25 ms, the festival's 640 regions would make 25,600 reads a second,
each fanning out to 12 aggregators. Regions take half-second turns instead, one in 160 at a time. Bands hash to shards, so any
region covers every shard. The cost: a stall confined to one region's gateways is sampled only on that region's turn, and
otherwise shows only if it loses reports.

**Breaking the system on purpose.** Switches such as `--no-dedup` would ship in the product. The tests instead build a binary with
`go build -overlay`, replacing one expression in the source. A refactoring that removes the expression fails the test loudly.

**Found by the unit tests.** A band that played one frame twice lost the credit for its first, correct play, because the second
overwrote the flag. The order check still fired, but the share was understated.

**Found by the fault matrix.** 6,400 packets were booked as missing at healthy gateways. They were one partitioned gateway's own:
its status stream reconnected seconds after the partition healed, and the whole backlog appeared between two polls that both lay
outside the fault. A difference now counts only if no fault touched the gateway since the hub received the previous status.

**Found in review.** Once the flash limiter existed, a frame that it held back carried the new revision, and go-to-light counted
the cue as lit although the audience saw the old picture. A band now counts as lit only in the right colour and while nothing is held.
