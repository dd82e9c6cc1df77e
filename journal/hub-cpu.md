# The hubs' CPU and the gateways' memory

## Problem

Three hubs used 0.42 to 0.59 core at the arena, depending on the content and the machine's load, against a target of 0.5. A gateway's RSS was 31 MiB against 30.
A profile with `noise` put 35% of the hubs' time in encoding, 16% in TLS and socket writes, 13% in the Go scheduler, 10% in serving the checker's API calls and 7% in clock probes.
At the festival, encoding was half.

All figures are from 7 pinned cores of a shared AMD EPYC virtual machine. Other tenants move them by 10%, so compare only within one table.

## Roofline

Each of 40 gateways has two feeds of about 50 packets a frame: 120,000 packets and 30 MB a second, in 800 writes. Each hub renders 86% of the seats.
Each unit cost is a loop that does nothing else, in a warm cache.

| Work | Unit cost | A second | Cores |
|---|---|---|---|
| Noise to RGB565 | 2.3 ns a seat | 4.8 million | 0.011 |
| Parity of three tiles, AVX2 | 41 ns | About 90,000 | 0.004 |
| SipHash of 242 bytes | 90 ns | 120,000 | 0.011 |
| AES-GCM of 38 KB | 7 µs | 800 | 0.006 |
| Loopback write of 38 KB to a sleeping reader | 35 µs | 800 | 0.028 |
| The picture path | | | **0.06** |

## Encoding

Parity was one table lookup for each byte, followed by a palette search that cannot succeed on noise. `BenchmarkHubFrame`, ms a frame, three runs alternately:

| Version | Arena | Festival |
|---|---|---|
| Before | 1.02 1.03 1.11 | 5.8 5.0 5.8 |
| Tiles as raw bytes in one block (`radio.Group`), with a byte loop for parity | 1.46 1.37 1.46 | 7.1 6.5 7.2 |
| That, with no palette search in parity of raw tiles | 1.48 1.39 1.32 | 5.7 6.2 4.9 |
| That block, with `reedsolomon`'s vector kernel | 0.82 0.77 0.86 | 3.6 3.7 3.4 |
| All three | 0.66 0.60 0.56 | 3.2 2.7 2.6 |

**Wrong guess:** I expected the flat block to gain by itself, through fewer cache misses. With the byte loop it loses; its value is that the kernel can read it.

`scenarios/arena.yaml` then still took up to 0.51 core. Its gradients have few enough colours for the palette search to run to the end, which was 10% of the hubs' time,
and a shorter packet takes a whole slot anyway. A group is now compressed only if all of it fits one slot, and the search stops at the first tile that rules that out.

| ms a frame at the arena | `noise` | `wave` | `sparkle` |
|---|---|---|---|
| Search every packet that may compress | 0.72 0.79 0.80 | 1.49 1.53 1.60 | 3.04 2.76 2.42 |
| Search only for a whole slot | 0.79 0.64 0.61 | 0.80 0.90 1.01 | 2.08 1.95 1.94 |

The cost is that such content now takes as many feed bytes and as much airtime as noise, for which both are sized.

## The whole hubs

Cores for three hubs. `noise` is 10 s of steady state; `arena.yaml` is the summary's CPU-seconds over its 40 s, start-up included.

| | Before | Vector parity | And less palette search |
|---|---|---|---|
| `noise`, first series | 0.52 0.46 0.46 | 0.43 0.41 0.39 | |
| `noise`, second series | 0.45 0.42 0.48 | 0.37 0.35 0.42 | |
| `arena.yaml`, left to right | | 0.45 0.45 0.46 | 0.45 0.45 0.46 |
| `arena.yaml`, right to left | 0.51 0.51 0.52 | 0.46 0.47 0.47 | 0.42 0.43 0.41 |

In the third row the aggregators, which neither change touches, used 6 to 13% more during the later runs, and in the fourth 1 to 7% less during the earlier ones.
So the second change gains about 6%, which is within the machine's noise.

## What did not help

| Experiment, with `noise` | Cores | Without it, same series | Verdict |
|---|---|---|---|
| One socket write for all TLS records of a flush | 0.45 0.39 0.37; 0.38 0.38 0.33 | 0.43 0.41 0.39; 0.38 0.40 0.38 | The gateways' CPU moved with it both ways, so this is mostly load. Not worth a layer under TLS |
| One subscriber encodes at a time | 0.38 0.38 0.41 | 0.38 0.40 0.38 | No gain |
| Six frames a write instead of three | 0.38 0.39 0.35 | 0.38 0.40 0.38 | No clear gain, and a failed feed takes twice as long to detect |
| `GOMAXPROCS=2` | 0.37 0.36 0.37 | 0.43 0.41 0.39 | See below |
| `GOMAXPROCS=1` | 0.34 0.31 0.32 | 0.43 0.41 0.39 | Gains 20%, but a plan, an import or an export would then compete with frames and Raft for one thread |

## What is left

With `noise` the feeds take 0.21 core, 3.5 times the roofline. Encoding takes 0.12 in a hub against 0.055 in its benchmark and 0.026 at the roofline. My reading, which I did not confirm
with counters, is cold caches: a hub works in bursts 100 ms apart, on whichever core is free. The other 0.17 is the scheduler, 400 clock probes a second, the checker's requests and Raft.

Live input of 365 universes raises an input hub from 0.13 to about 0.28 core. A third of that is the listener, mostly 16,000 `recvmsg` calls a second.

## Gateway memory

I expected the 20 MiB of the shared binary's pages to be the only lever. A heap profile showed 3.6 MB held by a package that a gateway never calls: the pattern for media names,
`[\pL\pN ._()-]{0,99}`, compiled at start-up to a copy of the Unicode tables for each repetition. With the length checked outside the pattern, the largest gateway went from 31 to 28 MiB
(29 in one run), and every command starts 15 ms sooner.
