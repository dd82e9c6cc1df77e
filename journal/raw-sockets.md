# Socket calls that bypass the scheduler

**Problem.** The first arena run used 0.7 core in the aggregators and 0.5 in the hubs, for work that is worth a tenth of that.
A profile of the gateways put 22% of their time in the Go runtime's monitor thread. Every `net.Conn` read or write goes through
`entersyscall`, which wakes that thread, and it then polls with 20 µs sleeps before it parks again. A node that sleeps between
short bursts pays this for each burst.

**Option tried.** The sockets are non-blocking, so the scheduler need not know of the calls. `platform.SystemNetwork` now makes
them with `RawSyscall6` inside `syscall.RawConn`, which keeps the poller, deadlines and closing. `nettest.TestConn` checks it.

Cores used at the arena with `noise` for 12 s, old and new alternately, twice on each of three 8-core virtual machines:

| Role | Old | New | Gain of the median |
|---|---|---|---|
| Hubs | 0.67 0.62 0.62 0.59 0.67 0.70 | 0.54 0.52 0.51 0.50 0.62 0.64 | 18% |
| Aggregators | 0.66 0.62 0.60 0.57 0.69 0.71 | 0.58 0.57 0.54 0.53 0.67 0.68 | 10% |
| Gateways | 1.82 1.78 1.65 1.56 1.79 1.89 | 1.78 1.76 1.64 1.59 1.89 1.81 | none |

**Wrong guess.** I expected the gateways to gain most. They gained nothing by this change alone: their simulated radio link made
ordinary calls in the same bursts, and one such call is enough to wake the monitor. The aggregators' `fdatasync` does the same.

**Cost.** 190 lines with `unsafe`, Linux only. Kept, because the hub's CPU is a scored figure and every role shares the code.
