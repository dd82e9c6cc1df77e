# Feeds over a stream or as datagrams

## The problem

Steady frames are sent 500 ms ahead and have time for any retransmission. A cue's first frame has about 30 ms, and on TCP one lost segment holds up that frame and all behind it.

## What was built

- **Stream**: everything over TLS on TCP, three frames to a write.
- **Datagrams**: frames in sealed parts of 1,400 bytes, never retransmitted. The gateway merges the parts from its two hubs, and the erasure code covers what both lose.
- **Both**: the stream, plus datagram copies of frames within 300 ms of their hand-off. I expected this to win: nearly the cost of the stream, with the latency of datagrams.

The arena with `noise`, a cue every 0.94 s, and the simulator's `slow_link` on all 40 gateways. It models TCP's retransmission delays but not its congestion control, which favours the stream.

2 ms delay, 2 ms jitter, 5% loss; 20 s, one run each:

| | On time | Worst section-second | Go-to-light, worst | Packets missing | CPU-seconds, hubs | Gateways |
|---|---|---|---|---|---|---|
| Stream | 100.0000% | 100% | 133 ms | 1,650 | 13.3 | 30.4 |
| Datagrams | 100.0000% | 99.993% | 134 ms | 3,235 | 18.9 | 37.7 |
| Both | 100.0000% | 99.993% | 135 ms | 440 | 17.1 | 35.7 |

5 ms delay, 5 ms jitter, 15% loss; 14 s, three runs each, alternately:

| | On time | Worst section-second | Go-to-light, worst | Packets missing |
|---|---|---|---|---|
| Stream | 93.5, 93.2, 92.4% | 76.7, 66.9, 76.6% | 352 ms | 67,000 to 79,000 |
| Datagrams | 100.0000, 99.9998, 100.0000% | 99.993, 99.934, 99.993% | 135 ms | 19,000 to 20,000 |
| Both | 99.945, 99.946, 99.988% | 94.9, 93.4, 98.1% | 135 ms | 54,000 to 67,000 |

One gateway with 20 ms delay, 20 ms jitter and 10% loss, on a stream: the worst section-second stayed at or above 99.993%, because its neighbours cover for it.

## Decision

**The stream is the default.** On a wired venue network, and with any single bad link, the picture is the same. Datagrams cost the hubs 42% more CPU and the gateways 24%, and need inbound UDP on
arbitrary ports, which a firewall would drop without a trace. They stay behind `--feed-transport datagrams`, for the case that they win outright: heavy loss on most links, as on a wireless backhaul.

"Both" was removed. Frequent cues made most frames urgent, so it cost nearly as much as datagrams, and at 15% loss the streams stalled for longer than the 500 ms buffer, which copies of only the urgent frames did not repair.
