# Ready, with a shard that has no leader

## Problem

`cluster status --wait` could print `Ready true` above a count of shards without a leader. Readiness was the absence of problems reported by nodes, and a replica
reports one only while it knows no leader. When leadership moves, each replica names the old or the new leader, so none reports a problem.
The hub credits a shard only to a current replica that claims it, and statuses are up to a second old.

My first guess was `cluster replace`, but ten replacements, each followed by `status --wait`, showed nothing; nor did sixteen additions and removals.
Polling `/v1/cluster` every 10 ms through those sixteen did (500 bands, six shards, one machine, one run each):

| | Responses with `ready` | Of those, with a shard without a leader |
|---|---|---|
| Before | 2,351 | 93 |
| After | 2,457 | 0 |

Reading the command showed a second fault. It waited for a ready state, then printed another read, and exited with 0 even if that one was not ready.

## Options

| Option | Verdict |
|---|---|
| Check the leaders in the command | Not built. The console, `doctor`, the simulator and the metric would keep the wrong value |
| Take a follower's word for the leader | Not built. It can name a node that has left the shard |
| Pass a read barrier on every shard | Not built. `/v1/cluster` must answer at once without a quorum |
| **The hub counts shards without a leader as a problem, and the command prints the state that ended its wait** | Chosen. `ready` and `shards` come from the same statuses, so they cannot disagree |

The cost is that `ready` can be false for about a second after a leadership transfer that delayed no report.
