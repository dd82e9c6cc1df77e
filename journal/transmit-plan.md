# Computing the transmit plan

The figures here are for repeats, with which the planner was developed. It now plans groups of tiles in the same way; see
repeats-or-erasure-code.md, and the last section.

## The problem

A gateway has 50 packet slots a frame and the arena has 554 tiles, so 40 gateways give 3.6 transmissions a tile. Three
things make the assignment more than "use the nearest gateways":

- Any gateway may fail, and the score is the worst section's worst second, which is over before any new plan can start.
- On an uneven venue the nearest gateways run out of airtime, while others idle several tiles' distance away. Airtime has
  to be passed along a chain of tiles.
- A band has one receiver, so the transmissions of one tile must not overlap, nor overlap a beacon.

## Options

| Option | Verdict |
|---|---|
| Greedy: the worst tile takes its best free gateway | Not built. It cannot undo a choice, and on an uneven venue the first choices are the ones that block the chain |
| Min-cost flow | Not built. A tile's miss rate is a product over links and its outage term a maximum; neither is a sum over edges |
| Local search on the true cost | Built. One function, `getCost`, holds the model, and the search needs nothing else about it |

The cost of a tile is its miss rate at six seats (each as far as possible from the others), plus 0.25 times the miss rate
without each seat's most useful gateway. With a weight of 1, a tile's second transmission is worth more than another
tile's first, so scarce airtime would leave tiles dark. The search starts from an empty plan and has two moves: give a slot to
another tile, and exchange two tiles between two gateways. It accepts a rise in the two tiles' cost up to a tolerance that falls to zero.

Forecast miss rates at 5% loss, evaluated at every seat. "Uneven" is the arena with its gateways crowded to one side of the ring (angle
proportional to index^1.8). One run each; the search is deterministic.

| Venue | Steps a slot | Tolerance | Time | All seats | Worst section, any one gateway down |
|---|---|---|---|---|---|
| Bowl | 10 | 0 | 16 ms | 7.3e-5 | 7.5e-3 |
| Bowl | 100 | 0 | 70 ms | 5.3e-5 | 2.0e-3 |
| Bowl | 3,000 | 0.3 | 1.5 s | 5.3e-5 | 1.9e-3 |
| Uneven | 10 | 0 | 14 ms | 6.8e-4 | 0.18 |
| Uneven | 100 | 0 | 52 ms | 2.0e-4 | 2.9e-2 |
| Uneven | 600 | 0 | 0.25 s | 1.1e-4 | 1.9e-2 |
| Uneven | 600 | 0.1 | 0.25 s | 9.2e-5 | 1.2e-2 |
| Uneven | 600 | 0.3 | 0.26 s | 8.7e-5 | 1.3e-2 |
| Uneven | 600 | 1 | 0.27 s | 1.1e-4 | 2.1e-2 |
| Uneven | 3,000 | 0.3 | 1.4 s | 7.3e-5 | 4.9e-3 |
| 1,000,000 seats, 640 gateways | 100 | 0 | 1.8 s | 5.6e-5 | 2.5e-3 |
| 1,000,000 seats, 640 gateways | 250 | 0.3 | 4.6 s | 5.6e-5 | 2.5e-3 |

I expected the tolerance to matter most. It gains a third on the uneven venue and nothing elsewhere. The number of steps matters far more,
because spare airtime reaches the starved side by a random walk. On even venues the search reaches the bound at once: 61% of the tiles
have four transmissions and the rest three, so the worst section in an outage cannot beat 0.05^2 by much.

## Slots

A second search swaps slots within each gateway, with a penalty for two transmissions of one tile up to three slots apart. In every plan
above they ended at least three slots (3.6 ms) apart, so gateways' clocks may differ by 2.4 ms before a band loses one to an overlap.

Beacons get three slots of each frame in which no gateway sends tiles. Scattering them among the tile slots would have saved nothing, since
tiles are limited to 90% of the airtime anyway, and each would have collided with a tile at some of the 15,000 bands in its range.

## Gateways that are down

The first version gave a gateway that was down no tiles. That has two faults: a gateway that returns is useless until the next plan, and a
leader that wrongly suspects gateways (it is cut off from them, the other hubs are not) takes real airtime away. Now such a gateway is planned as
if it sent 5% of its packets. No tile relies on it, and it still gets a full schedule.

## With the erasure code

Only `getCost` changed: it now convolves, for each sampled seat, the number of packets received from each gateway under bursty loss. A step costs about twice as much, and
fewer are needed, since a group draws on nearly every gateway in range. On the irregular arena 200, 600 and 2,000 steps a slot gave the same forecast within 30%, so the default is 400 (0.8 s).

The irregular festival (1,000,000 seats, 640 gateways), on a busy machine:

| Steps in all | Time | All seats | Worst section, any one gateway down |
|---|---|---|---|
| 750,000 | 2.2 to 3.7 s | 1.6e-7 | 2.2e-4 |
| 1,500,000 (the limit) | 4.1 s | 9.4e-8 | 6.7e-5 |
| 3,000,000 | 4.8 to 6.9 s | 7.3e-8 | 5.6e-5 |

A hub of twelve renders 23.5% of the festival's tiles for its sixth of the gateways, in 6.1 ms of CPU a frame. At the arena it is 86% and 1.2 ms (`BenchmarkHubFrame`).
