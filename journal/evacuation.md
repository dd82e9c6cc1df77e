# An evacuation look without a quorum

## Problem

It must work from one hub, which may be starting, have an empty disk or a failing one. So it cannot be in the log, and bands can compare only a version and a flag.

## Design

Hubs and gateways each hold one register and merge it on the view streams that they already have. The order is total: version, then on before off, then ID. Because gateways echo it, a hub that has lost its disk learns it from them.

- A start takes the wall time in seconds, or the known version plus two if that is higher. A plain counter fails: a hub with an empty disk would send version 1 to bands that hold 6 from the rehearsal. If its wall clock is behind too, it hears the higher version from a gateway during the request, and starts again above it.
- A release takes the version plus one, never the time, so that it stays below any later start.
- The response waits for a gateway's confirmation. Otherwise a hub that is cut off would say "done" and the client would not try another.

At the simulated arena, the command returned in 47 ms with 40 of 40 gateways confirmed (one run).

## A start that was delayed in a paused hub

The client hedges, so a paused hub holds a copy of a start that another hub has executed. On resuming, it ran the copy before it had read its view streams, took a version from the clock, and turned the look on after the release.

A hub now asks the other voters for their state and their last 64 ended IDs before it starts. It reads the clock before it asks, so a second pause cannot lift the version either. The cost is one round trip, and the timeout of 150 ms while a voter is silent. With no answer it starts anyway, which is the safe error. Considered and not built:

- A timestamp from the client, so that all copies get one version. It depends on the operator's clock, and curl sends none.
- Waiting only for the first reply. Two hubs that were paused together would answer each other with the old state.

## Rejected

- **A set of starts and releases**, in which a release names what it ends. It is exact, but still needs a rising version for the bands, and it grows.
- **"A release always beats a start with the same ID"**, to absorb a hedged copy that a paused hub executes late. I wrote it, then found a history in which it ends the wrong evacuation: the late copy gets a high version from the clock, its old release is lifted above that, and the result beats a second, real evacuation. The late copy has to be stopped before it gets a version.
- **A release without an ID**, for convenience with curl. The independent promise check repeated one after a second start, and ended it. The ID is required.

## Limit

Gateways follow only voting hubs, so a learner cannot reach them when every voter is down.
