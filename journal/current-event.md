# Which event a read is of

## Problem

Totals are read from the shards without the control log, so that they survive the loss of the hubs' leader. But the hub chose the event from its own copy of that log. The independent promise check filled one hub's disk and started an event elsewhere: that hub served the ended event as current for 9 s, frozen and not marked stale.

## Options

| Option | Outcome |
|---|---|
| A barrier on the control log before each read | Not built. It adds a round trip, and totals stop during each hub election |
| Gossip: statuses and views carry the event | Built first, and kept for the hub's own reads (standings, OSC). It ends the freeze, but a read just after the acknowledgement could still give the old event |
| The shards' replies name their event | Chosen |

## Design

Each shard already stored the newest event that a log entry's header named, so no stored format changed.

1. A start is acknowledged only once every shard has committed an entry with the new event.
2. Every reply names the shard's event. If that is newer than the one asked for, the hub reads again: one more round trip, once for each event.
3. A hub that reads all shards and knows a newer event than one of them writes it there before it answers. Otherwise, while a start is unacknowledged, one hub could show the new event and another the old one afterwards.

Other reads cost no further message, and none needs the hubs' quorum.

## Costs and limits

- A start now needs every shard for its acknowledgement, as a change of bindings does. Without them it gives 503, although the event has started.
- Reads of single bands skip step 3, because they must need only their own shards. They can therefore differ between hubs until the start is acknowledged.
- Contests are read after a barrier on the control log, and do not use this. Their list chose its event before that barrier, which was the same bug.
