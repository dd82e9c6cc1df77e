# Getting a cue through while the leader fails

## Problem

A cue must be durable when it is acknowledged, fire once however often it is sent, and light within 1 s while any one hub fails.
A killed hub is easy: its sockets reset. A paused, partitioned or slow one answers nothing, and whoever waits for it waits for the whole fault.
There are two such waits: the client on its hub, and that hub on the leader.

## Design

- **Every command has a key, and the state machine stores the outcome under it.** Rejections are stored too; otherwise a delayed copy could succeed after the client had been told of a refusal. Only "the leader has no clock yet" is not stored. With that, any copy can be sent anywhere at any time, and nothing else needs to be careful.
- **A hub takes the result from its own replica**, not from the leader's reply. Forwarding is fire-and-forget, and the caller can read its own write. The cost is that a lagging hub answers late, which the client's hedge covers.
- **The hub proposes again the moment that it learns of a new leader**, and on a timer otherwise.
- **The client hedges** to the next hub after 75 ms, keeps the first attempt running, and remembers who answered.

## Measurements

3,000 bands and 4 gateways on 7 cores of a shared machine. Each run has three faults of 3 s on the leader, and a cue 10 ms into each. Worst go-to-light:

| Leader is | ms |
|---|---|
| Killed | 144 |
| Paused | 261 |
| Cut off one way | 297 |
| Behind 800 ms, or 150 ms, of delay | 284, 261 |
| On a disk with 1 s syncs; on a full disk | 113; 124 |

Each mechanism removed by itself, with the leader paused, three runs side by side with the default:

| | Worst of each run, ms |
|---|---|
| Both | 258, 275, 287 |
| No hedge in the client | 3,098, 3,115, 3,276 |
| No proposal at a change of leader, only a 200 ms timer | 394, 319, 393 |

So the hedge is what meets the goal, and reacting to the election gains about 100 ms. At the arena with four times the report rate, five faults in a row gave 298 ms at worst.

## What went wrong

- My first measurement ran seven clusters at once on 7 cores, while aggregators still used 0.7 core when idle. It gave 991 ms for the pause and 604 ms for the kill. That measured the machine; the table is from three at a time, on a later commit.
- The first version cancelled its call to the leader when the result arrived locally. On HTTP/1.1, cancelling closes the connection, so a command could cost a TLS handshake, and a paused leader got a new connection every 200 ms from each command. I noticed when the same pattern in the totals client starved an aggregator. Now one attempt is in flight and runs to its end, and the client uses HTTP/2 over TLS. The ablation above predates this change, which I did not measure by itself.
- The table of keys was bounded by count only. A cue's result can have 64 KiB, so 50,000 of them could take 3 GB. It is now bounded in bytes too.
- A hedge after 5 s would make a second hub repeat a million-seat import, which took 6 to 7 s on a healthy one. Bulk requests now go to a hub that has just answered `/healthz`.

## Not built

Keys that expire by time: replicas have no common clock inside the state machine while the venue clock is down, and a count is deterministic.
