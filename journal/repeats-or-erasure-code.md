# Repeats or an erasure code

## The problem

Airtime allows 3.6 packets a tile at the arena. With repeats, 39% of the tiles get three, and two when a gateway is down: at 12% loss that
is 1.4% of frames missed, against a target of 0.1%. No plan can fix it, because the plan already reaches this bound (see transmit-plan.md).

## The code

A group of k neighbouring tiles shares its packets. The first k are the tiles themselves; the others are Cauchy Reed-Solomon parity, computed
for each seat offset separately. Any k packets give a band its colour, and it handles only the two bytes at its own offset. With k = 1 this is
repetition, so both designs are one implementation, and `group_size` in the radio model selects between them.

## Choosing k

Forecast miss rates: all seats, then the worst section with its worst gateway down. The plans assume bursts of 4.

| k | Bowl, 5% | Irregular, 12% in bursts of 4 | Bowl with 100,000 seats, 5% |
|---|---|---|---|
| 1 | 5.3e-5, 2.4e-3 | 8.6e-4, 1.4e-2 | 2.0e-3, 4.0e-2 |
| 2 | 1.4e-7, 5.6e-6 | 3.1e-5, 7.7e-4 | 2.2e-4, 5.9e-3 |
| 3 | 3.3e-8, 2.9e-6 | 5.1e-6, 1.5e-4 | 3.0e-5, 9.5e-4 |
| 4 | 2.0e-8, 1.7e-6 | 2.0e-6, 7.2e-5 | 9.1e-6, 6.4e-4 |

Measured under the checker: the irregular arena, `noise`, 12% loss in bursts of 4, gateway 7 killed at 4 s, 10 s, on seven cores of a busy machine.

| k | On time | Worst section-second | Crowd CPU-seconds | Hub CPU-seconds |
|---|---|---|---|---|
| 1 | 99.881% | 98.93% | 14.3 | 5.3 |
| 2 | 99.9955% | 99.935% | 15.4 | 6.9 |
| 3 | 99.9991% | 99.974% | 16.2 | 6.3 |
| 4 | 99.9995% | 99.981% | 17.7 | 6.9 |

Then alternately with seeds 1 to 3, at four times the report rate. The worst section-second was 99.02, 98.89 and 98.96% with repeats, and 99.961, 99.980 and 99.952% with k = 3.

| k | Packets that a band listens for | Receiver on, of 33.3 ms | Decoding after a loss (x86) | Share of frames decoded at 5% loss |
|---|---|---|---|---|
| 1 | 3.6 | 4.2 ms | none | none |
| 2 | 6.9 | 8.1 ms | 77 ns | 5% |
| 3 | 10.2 | 12.0 ms | 127 ns | 5% |
| 4 | 12.9 | 15.1 ms | 206 ns | 5% |

Listening time is calculated for the reference band, which hears every packet of its group so that a higher revision can still replace a stale one.
Firmware that switches its receiver off once it has a colour needs about 1.05 packets with repeats and 2.1 with k = 3, because the group's own tiles are sent
first. Decoding with k = 3 is about 40 multiplications in GF(256) and takes 32 bytes of state; no microcontroller was measured.

**k = 3 is the default.** k = 2 meets the 99.9% target with so little margin that a section-second of 15,000 samples would often miss it. k = 4 gains a factor of two
for a quarter more listening, and its 13 packets no longer fit in 25 slots with a free slot between them.

## Wrong guesses

- The starting design forecast 8e-7 for a 4-of-16 code. That assumes independent packets. A seat hears about nine gateways, and in a burst two packets from one gateway are
  lost together, so the gain flattens once every gateway in range sends one. The gain from k = 2 to 4 is a factor of 3 to 15, not of thousands.
- My first planner for the code assumed independent losses too, and gave a group several packets from its best gateways. On the bowl at 12% with k = 3 it forecast 5.6e-5 for the
  worst outage, and gave 2.3e-3 when the losses came in bursts. Planning for bursts of 4 gives 9.3e-5 and 1.4e-4. The planner now always assumes bursts.
- Where a region has only three gateways in range (the crowded ring of transmit-plan.md, 12% in bursts), no k gets the worst outage below 1.7e-2; repeats give 4.3e-2. That needs more gateways.
- Two hubs can disagree about a frame of live input. With repeats a band shows either version; with a code it would show a random colour. Each packet therefore has an 8-bit hash of
  its group's colours, and a band combines only equal ones. With the code byte that costs one seat a tile: 111 instead of 112.
- Unrolling the parity loop by four made it slower (430 to 530 ns a packet), and was reverted. Parity is 9% of a hub's CPU, which did not justify a SIMD library in the package that firmware authors read.
- 3 to 5% of a group's packets are in adjacent slots, where a clock difference above 16 µs makes a band miss the second. Letting the slot search make neutral moves only lowered that
  from 5.1% to 3.6%, and put more packets two slots apart, so it was reverted.

## Airtime that compression frees

A slot holds 250 bytes, and a solid or two-colour tile takes 30 or 47. When all tiles of a group fit in one slot, the hub sends all of them in each of the group's slots, so that any one
gateway suffices instead of any three. The plan does not change, so this works frame by frame. Richer palettes fit only one or two tiles in a slot, and their parity does not compress; they gain nothing.

At 40% loss in bursts of 4 with a gateway down, one run each: `noise` is on time for 98.74% of seat-frames, and `solid` for 99.968%.
