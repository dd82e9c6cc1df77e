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
each downlink message. No probe traffic is needed, because messages already flow several times a second each way.

A packet is usable at the later of its scheduled end and its real arrival. The receiver rule uses the scheduled
interval, so that a bunch of late packets does not collide with itself. Beacons get the real delay as a correction,
and half the best round trip as added error.

## Evidence

- `TestHopErrorContainsTrueOffset`: for random offsets, drifts up to 490 ppm and asymmetric delays up to 15 ms,
  the true offset is within the reported error, plus at most 7.5 µs of drift during the hop itself.
- `TestHopDelayMakesTilesLateAndLeavesClocksRight`: a 25 ms hop leaves play errors under 1 ms; a 60 ms hop gives no plays.
- `TestBandsDriftWithoutBeaconsAndThenSkip`: without beacons the true error grows past 8 ms before bands stop,
  so true time does not leak into them.

## Making the hop cheap

The first version used one TCP connection and a goroutine that stamped each message as it read it. It worked, and `perf` showed that
the sockets cost more than the bands. Simulating bands was 38% of a crowd's CPU; most of the rest was being woken, 2,000 times a second.
In gateways 22% was Go's `sysmon` thread, which every ordinary system call wakes, and 25% was the scheduler looking for work.
Under load the reader was also up to 60 ms late, which cost frames that the hub had delivered on time.

Now packets travel in datagrams that the kernel stamps, a crowd polls its sockets once a step outside Go's poller, and both ends
use raw non-blocking system calls. TCP timestamps would have been simpler, but TCP merges queued segments and keeps only the newest stamp.
The step grew from 20 to 33 ms in the same change, and I did not measure the parts separately.

The arena for 12 s with `noise`, on seven cores of a busy shared machine, three runs each (two of the pairs back to back):

| | Crowds, CPU seconds | Gateways, CPU seconds | Largest hop error, first crowd listed |
|---|---|---|---|
| A reader for each connection | 16.9, 16.9, 17.3 | 21.8, 21.5, 21.0 | 456, 318, 350 µs |
| Polled and stamped by the kernel | 11.3, 11.9, 11.0 | 16.7, 18.2, 15.7 | 49, 50, 49 µs |

The first million-band run then showed that between virtual machines a packet costs about 100 µs of CPU. A gateway wrote outcomes
to every crowd for every reply of twelve aggregators. Remote links now pass `MSG_MORE`, so that outcomes ride in the next packet, and send
reports every third step. With 240 writes a second for about 3 s, one link's stream went from 875 segments to 99 (`TCP_INFO`, one run).
Holding outcomes in the process would have saved the system calls too, but a kill would erase them; the kernel sends them as it closes the socket.

## Related choices

- **Reports and outcomes stay on TCP.** Losing one would look like a violation. Writes never block, so a paused gateway cannot stall
  a crowd. A failed write does not close the socket, since the reader must still drain what a killed gateway wrote.
- **A gateway needs no seat map.** Crowds subscribe to tiles, and the gateway learns each band's crowd from its reports.
  This also follows a band whose address changes.
- **Uplink collisions are resolved at the gateway.** Resolving them in each crowd would be simpler, but a gateway at the arena
  hears several crowds, and collisions between their bands would be missed. The cost is a watermark in each message, and
  that the checker learns what was heard from the gateway when collisions are on.
