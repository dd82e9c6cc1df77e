# Starting a late cue at the same frame everywhere

## The problem

A cue has 37 to 70 ms from the leader's receipt to the gateways' hand-off. During a fault it often takes longer, and then appears at a later frame. If some
gateways send the new revision of a frame and others the old, the picture tears, and a section that loses one frame has 96.7% for that second.

The first version let each hub choose the first frame that it could still deliver in 8 ms. I expected tears in about 5% of late cues, from hubs applying the
cue 2 ms apart. It was worse: one of three runs of the leader's crash had a section at 95.8%, and a lossy link at a hub gave 83 to 96%.

## What was tried

| Step | Idea | Result |
|---|---|---|
| Round the choice up to every 8th frame | Fewer boundaries to disagree on | Not built: a disagreement would be 8 times rarer and 8 times longer |
| Announce the choice, use the earliest | Removes the 2 ms race | Built. Not enough by itself, as the next rows show |
| 50 ms of margin for a late cue; send a gateway that has just failed over nothing before the chosen frame | After a crash, a third of the gateways have one feed | With the row above: 5 torn seconds in the test below, worst 96.67%, 8,313 stale plays |
| Confirm first, and allow for one's own reply time | A leader with a lossy link applies a cue up to 200 ms before the others and lit its gateways alone | 0 torn seconds, 100%, 0 stale plays. Go-to-light in these faults rose from 135 to 148 ms (median) and from 278 to 439 ms (worst) |

The test: 15,000 bands, 40 gateways, 12 faults at the leader (lossy links, kills and pauses) and 36 cues during them. One run of each, side by side.

A hub need not wait for every other. Each gateway has two feeds, so if all hubs but one reply promptly, every gateway has a feed that is ready. A dead or paused hub therefore
delays nothing. A slow reply means that one of the two ends is the faulty hub, and only then does a hub wait for the last.

The margin grows with the time to the *first* reply. That is short for a healthy hub, which has a healthy peer, and long for the faulty one, so the faulty hub never sets the frame.

## What remains

Of 128 single-fault runs after this change, one had a torn frame, with no fault active, on virtual machines with up to 37% steal time. Two changes address stalls; the event is too rare for me to have measured either:

- The margin of a cue that is in time went from 10 to 20 ms.
- A gateway whose timer fires late waits 1 ms before its hand-off. Go runs expired timers before it polls sockets, so after a stall it handed off the old revision with the new one unread.

A stall that begins after the choice and lasts longer than the margin can still tear one frame. No protocol can exclude that, since the hand-off is a deadline and messages have no bound on their
delay. A radio whose queue could be revoked would move the deadline 24 ms later.
