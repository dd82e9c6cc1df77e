# Changing members, and starting again from less

## Problem

A machine must be replaceable during a show, alive or dead, although any node, the operator's laptop included, can fail halfway. One change touches the control log and up to every shard.

## Who drives a change

| Option | Verdict |
|---|---|
| The command calls each leader in turn | Stops halfway when the laptop closes. Built first as a blocking call, and removed |
| The control log's leader drives every shard | It must track remote leaders, and its calls can arrive after it has lost its own leadership. Not built |
| The log holds a target, and each group's leader moves towards it one node at a time | Chosen. No step needs to be remembered |

The chosen design has one trap: a shard leader cut off from the hubs would move its group back to the target that it last saw. So each Raft change records the
target's version, and an older target does nothing. I used single changes and not joint consensus, so that the start-up rule has one list of voters to ask.
A dead voter is removed before its replacement is promoted, and a live one after.

The end-to-end test replaces all six servers under load and then restarts everything. It failed the first time: an aggregator with an empty disk knew only the three original hubs.
It recovered its shards, because peers exchange addresses, but never got a view again. The leader now announces the membership to silent nodes.
A later run failed with dark bands, and the logs of another showed a new hub that could fetch the venue from nobody. Hubs copy the venue and media in the background every two seconds,
and the test replaced all three in less. A change of voters now ends only when a majority of the new ones stores every blob.
The membership cache that this work added also crashed `bench ingest`, whose in-process gateways had no data directory.

## A lost majority

Forcing the survivors into a smaller group would need their logs to agree. Instead one survivor becomes the only voter, at a term and an index far beyond any other.
Every other replica then gets a snapshot and joins as any new node does, and a returning old disk is simply overwritten. The price is a moment with one copy.

## Restore

The hard part is outside the cluster: bands accept only rising frames and events, and the lost cluster may have run for days after the backup.
Asking the gateways would fail on the night when they are new too. So restore jumps: frames by the backup's age plus a day, revisions likewise, events by 100.
Continuing the backup's event would make its totals decrease. The test keeps gateways and bands running through a later event, restores, and sees them play and report.

## Timings

One machine with seven cores, loaded by other work, three runs each. The arena ran a show with `noise`. The large venue had its bindings but no reports, so its shards were 1.4 MB and not the 11 MB or more of a full night.

| | 62,000 seats | 1,000,000 seats |
|---|---|---|
| Backup size | 6.2 MB | 24.5 MB |
| Backup, API | 99 to 126 ms | 334 to 420 ms |
| Backup, command (verifies and syncs) | 181 to 209 ms | 457 to 638 ms |
| Restore | 313 to 442 ms | 1.8 to 2.1 s |
| Recovery plan, all nodes up | 27 to 42 ms | 21 to 25 ms |
| Replace an aggregator, from its start until the change has ended | 629 to 707 ms | 708 to 733 ms |
| Replace a hub, one run | 502 ms | 472 ms |

Nothing here needed tuning. Restore syncs 646 node directories one after another at the larger size.
