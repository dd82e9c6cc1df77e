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

No run lost a packet or mixed two source frames. The repeats occur without a fault too; I did not establish whether the sender or a hub stalled. One run passed 150 ms by 0.2.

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
