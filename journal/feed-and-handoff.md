# Feeds without queues, and one hand-off a frame

## The problem

Frames must survive the loss of a hub without a gap, a slow gateway must not hold up the others, and a cue has 100 ms from the leader to the
light. Gateways are ordinary processes whose timers can be tens of milliseconds late on a busy machine.

## One window of one frame period

The starting design spread a frame's transmissions from 67 to 5 ms before play-at and gave them to the radio a few at a time, 5 to 20 ms ahead.
I put all of a frame in one period (38 to 5 ms) and hand it over in one call, 63 ms before play-at.

| | Two periods, several hand-offs | One period, one hand-off |
|---|---|---|
| Latest arrival for a complete frame | 72 to 87 ms before play-at | 63 ms |
| Timer lateness that loses nothing | 5 ms | 25 ms |
| Gateway wakeups a second | 60 to 120 | 30 |
| A revision that arrives in between | Some slots old, some new | All or nothing |
| Changing the plan | Two frames' slots interleave and may collide | No overlap |

These rows are calculated; only the second design was built. It gives up time diversity beyond 33 ms, which would matter against a fade that long.
The last-but-one row decided it: if a few bands play a new revision of a frame, every band that played the old one is wrong.

## No queue in the hub

A bounded queue for each gateway holds the wrong data when it matters: after a stall it is full of expired frames, and after a cue it is full of the old revision,
ahead of the new one. Instead each subscriber's goroutine remembers the header of what it sent for each of 32 frames and, whenever it runs, sends the nearest frame
whose header has changed. Overflow cannot happen, and a cue, a new plan, a new epoch and a new subscriber are all the same case.

Tiles are rendered by the first goroutine that needs them and cached under the frame's header. There is no render loop, so a hub renders only its
subscribers' tiles and uses as many cores as it has subscribers.

## Frames that describe themselves

Each packet in a frame message carries its start time and transmitter: 4 bytes on 250. The gateway therefore holds no plan, cannot pair a frame with the wrong one, and
does not care what the packets are.

Revision boundaries in beacons come from the frames in the gateway's buffer, not from the timeline. From the timeline, a cue that committed late would have told bands
to drop frames for which no replacement was ever sent.

## What the tests found

A property test (random arrivals, revisions and wakeups; every planned packet counted exactly once) failed on its 13th case: a frame that was sent while its predecessor
was still awaited was counted again after a suspension. The buffer had tracked a range of open frames; it now tracks the at most two that are absent.

A review found a second fault. After a forward step of a gateway's clock, the buffer waited for venue time to reach the frame that it had last handed off: ten seconds of silence
for a step of ten seconds. It reset itself only on seeing an unsynchronised reading, and that state can be shorter than a frame. It now resets whenever time has moved back by two frames.

## Handing over even earlier

On machines whose CPUs were saturated, in the first run with 640 gateways, 2.4% of the packets were overdue: their gateways woke more than 25 ms late. Giving the radio every frame on arrival, 500 ms ahead, and revoking
its queue at each cue would remove that. I did not build it. It assumes a radio with its own deep, revocable queue, and in the simulator it would hide exactly the lateness that the checker is there to find.

## Address assignments

Each gateway has an address slot every 16th frame, for 18 assignments: 1,350 a second at the arena. It sends a random run of the unconfirmed assignments in its tiles, so hubs share no cursor and a failover
changes nothing. Resending all 62,000 addresses on the irregular arena during a show first took 105 s and cost 0.03% of the seat-frames. The 64 entries at the head of the import had priority as "newest" and took a
third of every packet, and a band dropped its buffered frame even when its seat had not changed. With both fixed it takes 76 s and costs nothing. One run each.
