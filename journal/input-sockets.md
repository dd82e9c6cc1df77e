# Receiving 365 universes on a stock kernel

## Problem

A desk sends a frame of the arena as a burst of 365 datagrams, 44 times a second. The research notes measured that a default socket keeps 166 of them unread, and that the 21st
multicast join fails. `net.core.rmem_max` caps a socket at 416 KiB unless someone changes it, and "set this sysctl" is no fix.

There was a second problem, found on paper. A hub that is paused for 3 s then reads an old GO from its socket. Stamped with the time of reading, it looks like a new press, and fires a second time.

## Options

| Option | Verdict |
|---|---|
| One socket, read as fast as possible | Any stall longer than one burst loses data, and the hub wakes 16,000 times a second |
| `SO_RCVBUFFORCE` | Needs `CAP_NET_ADMIN` |
| One socket for each universe | Works only for multicast |
| `SO_REUSEPORT` alone | The kernel chooses by source address, so one desk fills one socket |
| `SO_REUSEPORT` with a classic BPF program that spreads datagrams, polled every 8 ms | Chosen. It needs no privilege, and the same sockets hold the multicast joins |

Spreading loses the order between data and sync packets, so datagrams are sorted by kernel timestamp. Those newer than a cutoff taken before the poll wait for the next, because an older one may have
arrived in a socket that was already read. The timestamps also solve the paused hub, and give exact sampling: the cutoff is the frame's sample time, however late the timer fires.

Eight unread bursts (2,920 datagrams) arrive whole in the unit test. At the arena (`BenchmarkLiveInput`), on a machine with a load average near 40, 0 of 274,000 datagrams were lost in each of eight runs.

## What failed

Broadcast goes to every socket of the group, so each needs a filter. My first one passed unicast by its packet type and split the rest by universe. Every socket still kept a copy:
the loopback device labels broadcasts as addressed to the host. Now one key byte steers both, and packet types play no part.

I first asked for 4 MiB a socket. The development machine grants that, so the arena would have run on one socket and never exercised the code that stock machines need. Every socket now asks for the stock size.
