# Keeping the simulator's network hop out of the band's clock

## Problem

A real beacon reaches a band a known airtime after the gateway stamped it. A simulated one crosses a socket
to another process, perhaps on another machine, and waits for two schedulers. One-way synchronisation cannot
see that delay. Left in, it makes bands late for a reason that no venue has. Removed with the simulator's true
clock, it makes the bands perfect, and the play-window check can no longer fail.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Send each packet at its air time and stamp its arrival | A timer for each packet (1,500 a second for each gateway), and Go's timers resolve to about 1 ms, the length of one packet. The single-receiver rule would then judge scheduler noise, not the transmit plan. |
| Send packets ahead, with air times in reference time | Simple, but on many machines the reference clock's error would enter the band's clock and the checker's measurement with the same sign, and cancel. |
| Send packets ahead, with air times on the gateway machine's own clock, and measure the hop two-way | Chosen. Independent of the reference clock, and the same code on one machine and on many. |

## The design

Every message in either direction carries its send time. Arrival minus send time is an upper bound on the
clock offset in that direction; each end keeps its tightest, widened at 500 ppm. The gateway includes its bound in
each downlink message. No probe traffic is needed, because messages already flow 30 to 50 times a second each way.

A packet is usable at the later of its scheduled end and its real arrival. The receiver rule uses the scheduled
interval, so that a bunch of late packets does not collide with itself. Beacons get the real delay as a correction,
and half the best round trip as added error.

## Evidence

- `TestHopErrorContainsTrueOffset`: for random offsets, drifts up to 490 ppm and asymmetric delays up to 15 ms,
  the true offset is within the reported error, plus at most 7.5 µs of drift during the hop itself.
- `TestHopDelayMakesTilesLateAndLeavesClocksRight`: a 25 ms hop leaves play errors under 1 ms; a 60 ms hop gives no plays.
- `TestBandsDriftWithoutBeaconsAndThenSkip`: without beacons the true error grows past 8 ms before bands stop,
  so true time does not leak into them.

## Related choices

- **TCP, not datagrams.** Outcomes must not be lost, and datagram loss on a wired network would be loss that the scenario did not ask for.
  Writes never block, so a paused gateway cannot stall a crowd. A failed write does not close the socket, since the reader
  must still drain what a killed gateway wrote.
- **A gateway needs no seat map.** Crowds subscribe to tiles, and the gateway learns each band's crowd from its reports.
  This also follows a band whose address changes.
- **Uplink collisions are resolved at the gateway.** Resolving them in each crowd would be simpler, but a gateway at the arena
  hears several crowds, and collisions between their bands would be missed. The cost is a watermark in each message, and
  that the checker learns what was heard from the gateway when collisions are on.
