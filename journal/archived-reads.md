# Reads of old events starved the current one

## Problem

The audit with overlapping faults on nine machines, at 176b294, gave no verdict within 210 s, where 165 s is usual. Its last fault was a power loss of all hub machines. I had fetched only one gateway machine's files before the
machines were gone. They showed that frames had resumed and the queues had drained, but that the simulator's drain, which reads the totals, had not ended after 37 s. The hub machines were 53 to 62% busy with the bands silent.

## The search

| Attempt | Result |
|---|---|
| The same faults and load on one machine, four times, with `serinth demo` | All recovered in about 2 s. A demo has no checker, which turned out to be the missing load |
| Five real power losses of all hub machines and seven of one, on four machines with 6,000 bands | All recovered, and no violation in 39,071 operations. So it was not the disks |
| `sim node` in network namespaces, killing all hub machines in a loop, 6,000 bands | Every cycle recovered |
| The same at four times the arena's rate | The 13th cycle did not: the cluster called itself ready, and the totals gave 503 for over four minutes |

I first suspected that day's changes to the control log, and then a deadlock in the read sharer, because one read of an earlier event succeeded. Both were wrong. All three aggregators were at 100%, and `perf` put 83% of it in `loadEvent`.

A read of one band of an archived event decompressed that shard's archive and rebuilt its index and leaderboard. The checker keeps asking for the bands whose reports it has not yet seen counted, and the audit starts a new event every ten seconds,
so those questions were about archived events. Once the answers took longer than the hedge delay, each question went to three replicas and was retried. One hub refused 21,358 of them. A script that polls last week's results could have done the same to a show.
No answer was wrong. That the nine machines failed for this reason is inferred from the same symptoms under the same load.

## Options

Each run is the loop above for 160 s, two runs for each variant.

| Variant | Recoveries | Audit |
|---|---|---|
| Before | 12 took 4 to 5 s; one took 24 s, and one had not ended by then | One run abandoned. In the other, the final reads timed out |
| The last two archives stay decoded | 23, the worst in 7.3 s | The final reads took 127 s in one run, and `recovery` had a violation in the other. Decoding was still 57% of the profile, as more than two events were polled |
| **Up to 262,144 bands for each shard, until 10 s after the last read** | 24, the worst in 4.7 s | No violation in 74,000 operations. The final reads took 5 to 6 s |

The first two variants ran side by side at a load average near 100, and the third by itself at 36 to 50, so the comparison favours the third. A full cache takes 26 MiB for each shard.

I did not build two other options. A budget of CPU time for decoding would protect the current event from any number of old ones, but would fail the readers of old ones instead. Archives in small blocks would make one band cheap without a cache, but change the stored format.

## What remains

Polling more archives in turn than the cache holds brings the fault back. `ready` does not notice it. An idle timer that expires during a read can evict the fresh entry, which costs one more decoding.
