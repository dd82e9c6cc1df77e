# Two input hubs, one picture and one GO

## Problem

Live pixels are too large and too urgent for the control log, yet losing the hub that receives them may cost at most two frames. So the source sends to two hubs.
Then two hubs sample it, and two hubs hear each GO, in protocols that carry no message ID.

## Pixels

| Option | Verdict |
|---|---|
| Only the primary relays, and the log promotes the standby | Detection and a commit take over 200 ms, or six frames |
| Each hub takes whichever picture arrives first | Hubs would disagree on every frame in which the two samples differ |
| Each hub takes the primary's, and waits 20 ms before it takes the standby's | Chosen |

"Unless it is missing" was not enough. If only the primary loses the source, it relays a frozen picture on time for the 2.5 s that sACN takes to call that a loss. So a picture carries the age of
its data, and a hub that is 50 ms staler than the other is passed over. A picture that misses its frame serves the next, so a lone input hub on a slow link gives a late picture instead of none.

Rereading the code showed the opposite case. A primary that has just restarted has the freshest data and a nearly black canvas, since an idle desk repeats each universe only every second.
A picture is now marked partial for one source timeout after a start or a stall, and loses to a complete one.

Hubs can still disagree about one frame while a link is failing. With the erasure code, a band would then decode a colour that neither had. The hash in each tile's header prevents that.

Hold and fade are computed by every hub from the time of loss in the last picture, so they also work when both input hubs are gone.

The sample is 112 ms before the play time: 63 for gateways and the air, 20 for the standby, and 29 to render and deliver. One frame of waiting for the sample makes 145 ms at worst.

## The flash limiter held a third of the frames

The first arena run showed 319 of 450 frames, with stills of up to 2 s, and no fault. No packet was lost, and latency was normal when a frame did show. The source was per-seat noise, and the limiter
estimated each zone's brightness from 128 seats: its sampling error alone crossed the 10% threshold. Built-in noise avoids this by knowing its mean, which live input cannot.
With 2,048 seats a zone, 446 of 450 frames were seen on the same loaded machine.

## Measuring latency, twice wrongly

My first figures (median 157 ms) included the time to fetch 62,000 colours from the simulated crowd. Rounding each observation down to a play time gave medians that flipped between
123 and 155 ms from run to run, which looked like hubs falling a frame behind. It was the observer again: the crowd's picture advances once a frame, at an arbitrary phase.
`BenchmarkLiveInput` now takes the frame number and pixels from a hub that is not an input hub, and uses the bands only to check that they follow.

Arena with its full report load, 365 universes at 44 Hz, 451 frames a run, two runs each, on 7 cores of a machine with a load average near 50:

| Fault | Median, ms | Worst, ms | Repeated frames | Longest still on the bands, ms |
|---|---|---|---|---|
| None | 122.9, 122.8 | 150.2, 144.2 | 4, 0 | 54, 48 |
| Primary killed, restarted after 4 s | 123.2, 123.4 | 149.6, 146.4 | 5, 1 | 45, 48 |
| Primary paused for 4 s | 123.9, 123.4 | 144.7, 144.0 | 0, 0 | 67, 31 |
| Standby killed, restarted after 4 s | 124.3, 123.7 | 143.1, 143.5 | 0, 0 | 42, 37 |

No run lost a packet or mixed two source frames. The repeats occur without a fault too, and one run passed 150 ms by 0.2.

## The repeated frames

The benchmark took the age of whatever each frame showed, so a sender that paused for 40 ms counted as a repeat and as 150 ms of latency, although the picture was right.
It now logs the sender's gap at each repeat, and times every *source* frame to the first output that shows it or a later one. That is stricter on the system: skipped source frames count too.

In eight runs, 7 of 8 repeats followed a gap of 35 to 66 ms in the sender, which shares its cores with the arena. The other was real, and took 171 ms: during a run in which the primary was down,
hub 2 had no picture 20 ms after the sample, and chose the previous one with 29 ms still to go before the hand-off. I did not establish which end stalled.

| Option | Verdict |
|---|---|
| Always wait 40 ms | A hub that fails or a link that stays slow would leave 9 ms to render and deliver every frame |
| Sample earlier | Adds latency to every frame, and only 4.7 ms are spare |
| Wait 40 ms only for the first frame without any picture | Chosen. If it then misses the hand-off, bands hold their colour, as in a repeat |

Hubs also stop waiting for a primary that has missed three frames, which returns those 20 ms to the feeds. In twelve runs afterwards, three of each case, latency was 112.1 to 146.0 ms,
all 7 repeats were gaps of the sender, and no gateway missed a packet. A stall that occurred once in eight runs can easily be absent from twelve, so the evidence for the fix is `TestWaitForDelayedPictures`.
The range exceeds the 33.3 ms of the design by up to 0.6, because the sender's timestamp precedes its system call.

## A frame torn by a pause

An audit paused an input hub for 1.6 s, and found one frame on it that mixed two synchronised source frames. The sockets had filled at different moments, so the backlog had synchronisation packets
without all of their data. The picture was marked partial, but a hub uses its own while the other's relay is still catching up. After a stall, a hub now keeps its last picture until two more synchronisation
packets have arrived. A datagram that the network loses still leaves its universe a frame behind: sources may send only what changed, so the loss shows only with that universe's next packet.

## Commands

| Option | Verdict |
|---|---|
| The standby forwards only if the primary looks dead | A GO during detection is lost |
| An idempotency key from the command and its time, rounded | The copies straddle a boundary once in so many presses |
| Rely on the show's guard against a double press | It covers only GO and BACK, for 0.3 s of the leader's time. A slow link defeats it |
| Log each copy with its time of arrival, pair them in the state machine, and use the pair's ID as the key | Chosen. It costs a second commit |

Both hubs submit the command under that ID, so it does not matter which of them dies in between.

Levels need a different rule. With a slow standby, "blackout on, off" would replay as on, off, on, off. The log keeps the newest time of each kind and calls older ones obsolete.
A hub that restarts finds the desk's faders somewhere; if they equal the log's last value it does nothing, so it cannot undo what the console has done since.
