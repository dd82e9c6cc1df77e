# One supervisor for each machine, and faults as a function of time

## Problem

A scenario must run unchanged on one machine and on a thousand. On many machines no node may execute a command from another, machines
start minutes apart, and a hub's machine can lose power and come back. The checker has to know exactly when each node was faulty, or it
either excuses real violations or reports false ones.

## Options

These four were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| A controller that starts and kills processes over a remote channel | It is remote command execution, and a fault's start would depend on a network that the test itself damages |
| No communication: every machine computes the start from the wall clock | Wall clocks on separate virtual machines differ by tens of milliseconds, setup takes an unknown time, and `hub/leader` cannot be computed |
| Each hub's machine asks its own hub whether it leads | Failover takes about 200 ms, so a machine that asks a little late kills the successor too |
| A coordinator publishes observations; every machine derives its actions | Chosen. The shared state is four times and a map of leaders |

Faults carry absolute start and end times and are published before the show. The wrappers compare them with the reference clock at each
operation, so no message has to arrive on time, and a process that restarts in the middle of a fault is under it at once. `sim run` is the
same code with one host, so the one-machine tests cover the many-machine path except for the clock probes.

## Details that needed a decision

- **Ports.** Binding port 0 and closing it leaves the port free while a killed node is down, and any outgoing socket can take it. Passing
  listeners to children would keep the kernel accepting connections for a dead node, and would break restarting a node from its command line.
  The supervisor instead holds a bound socket that does not listen, below the ephemeral range. It sets `SO_REUSEADDR` only after binding,
  so a second run's bind fails while the node's succeeds.
- **Orphans.** `Pdeathsig` fires when the forking *thread* ends, and Go ends threads. Each child therefore has a goroutine locked to its
  thread for the child's life, which also gives CPU affinity from the first instruction, before the runtime counts its cores. A node that
  someone else restarted is no child, so it exits when its connection to the supervisor closes.
- **Link faults without root.** A proxy in front of every node would add two hops to every measurement. The wrapper sits in the target's
  process, is installed only in nodes that the scenario can target, and uses the socket directly until a fault first touches it. Delaying
  inside `Read` without a relay goroutine was rejected: bytes waiting in the kernel would be stamped when the application asked for them, so
  a backlogged reader would pay the delay once for each read. Relaying from the start would be simpler, but a 1 KiB loopback round trip
  (`go test ./internal/sim/fault -bench RoundTrip`, three alternating runs on 7 cores of a shared machine) takes 15.4, 16.2 and 17.4 µs unwrapped,
  16.4, 16.0 and 17.0 µs wrapped but direct, and 53.8, 51.4 and 32.8 µs relayed, which would distort every CPU figure of a targeted node.
- **Power loss.** SIGKILL keeps the page cache, so it tests no fsync. Buffering unsynced writes in memory would make a plain kill lose them too,
  and overlapping kills and power losses need both behaviours. The wrapper writes through and keeps an undo record; at the fault it freezes the
  file system, undoes what was not synced and kills its own process. Unsynced directory entries are kept as hard links, not copies: a copy
  would wrongly lose data that was synced to a file after its unsynced rename.
- **Reference clock.** Simulated node clocks are functions of the reference clock, so a step in it would look to the product like a clock
  fault that the scenario never asked for. The offset is slewed by at most 150 µs a second, starting 250 ms after publication, and the
  remaining distance counts towards the error bound.

## What the first runs on separate machines changed

- **The clock bound was too loose.** On 100 virtual machines with saturated edge hosts, 87 crowds reported 3.7 to 5.7 ms, and 5 ms makes a run
  invalid. Two causes. The figure was the sum of the crowd's bound and the hubs' bound; that sum belongs in the play error, and still is there, but
  the limit is about one machine's reference clock. And a lone probe every 500 ms always met idle, halted processors, so probes now go in bursts of four.
- **The drain ended on a guess.** It ended when the totals had been constant for 3 s, but a gateway that is still delivering duplicates changes
  no total. One run then showed 21 gateways with a few copies that had no outcome; an early end is one of two possible causes, the other being taps
  lost on an overloaded link. The drain now also waits until no gateway reports a queued copy, and for 30 s on several machines.
- **A lost quorum gave no verdict.** A scenario that killed two machines for good ended as invalid after 188 s of failed reads. Such nodes now
  return after the show, and the same scenario is checked in full.
