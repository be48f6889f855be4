# The control plane's CPU time

## Problem

[Two control cores saturate](school-hour-bottlenecks.md#the-control-plane) near scale 7 of the school hour, and must carry 10.5.

## Profile

`perf` over all control processes of 3 zones at 74a95be: real processes on 4 vCPUs of a heavily shared AMD EPYC VM, with 1,426 members in `first_frame` mode who join in 12 s. Percent of each role's samples:

| | Go's monitor thread | Go's scheduler | Largest other parts |
|---|---|---|---|
| Zone controllers | 35 | 36 | Datagrams 15 |
| Global controllers, no member | 23 | 26 | Raft's streams 15 |
| The same, during joins | 13 | 19 | Log 11, apply 9, Raft's streams 13 |
| Gateways, idle members | 25 | 26 | Heartbeats 12, pings and pongs 10 |
| The same, during joins | 13 | 15 | Writes 11, TLS handshakes 8, parsing 5 |

After a wake-up, the monitor thread sleeps for 20 µs at a time. It also moves the processor of each system call that it sees twice to another thread, and a TCP write takes about 45 µs on these VMs.

## Options

| Option | Result |
|---|---|
| **A timer slack of 1 ms**, which lengthens those sleeps | One pair of runs as above. Cores without members 0.88 to 0.60, during joins 1.90 to 1.66, with idle members 1.02 to 0.72 |
| **Commit groups of under 4 transactions 30 ms apart**, after a burst | At 90 joins per second and gateway, most groups had one or two transactions, and a group costs as much as 20. It adds up to 20 ms to a commit |
| Deadlines in place of the zone controllers' tick | Not built. A controller of a small zone gets about as many datagrams as it has ticks, and a slower tick dates each renewal later, which delays the detection of failures. The whole tick costs under 0.1 cores |
| Fewer heartbeats | Not built: a client would notice a lost gateway later |

The monitor thread starts before `main`, and changing another thread's slack needs `CAP_SYS_NICE`. So a node sets its slack and executes itself again. systemd's `TimerSlackNSec` would not cover containers.

## Both changes on idle cores

4,800 members in `first_frame` mode join 3 zones at 400 per second, with 2 control cores. Real processes on an idle 32-vCPU AMD EPYC VM, alternating. The sampling script failed in one of each version's three runs. Cores in use:

| | No member | Joins | Idle members |
|---|---|---|---|
| 601d6a0 | 0.67, 0.62 | 1.93, 1.97 | 1.11, 1.06 |
| With both | 0.55, 0.55 | 1.86, 1.84 | 0.75, 0.72 |

An idle member fell from 92 to about 40 µs per second. Both versions nearly saturate the cores during the joins, so those figures do not give a join's cost. **It was not halved.** The pacing of groups was not measured alone.

Both rows include a defect that this measurement exposed: the zone controllers used 0.25 cores, against 0.14 at 1bae2d4. Each followed the topology at the global controllers, which refuse that role, so it repeated three TLS handshakes about twice per second. They no longer do.

Next ideas: parse an offer only at the owner, send clients to the owner instead of proxying them, and defer the deltas of cameras that no layout shows.

## Stack growth

Most of a gateway's work runs on goroutines that live for one batch of tasks. Each started with a small stack, which the runtime doubled two or three times, deep in JSON or gRPC. `stack.Grow` enlarges it once, while it has two frames. In `BenchmarkDurableJoins` at 1,500 joins and 3,000 changes per second, `morestack` fell from 9.3% to 1.6% of the gateways' samples, and their cores from 1.12 to 1.08: one run each on three busy vCPUs. A pool of goroutines was not built, because tests in `synctest` bubbles cannot share one.

**A join's cost is still not halved.** At 240 joins per second with media, no part of the gateways exceeds a sixth: TLS handshakes 12%, WebSocket writes 15%, the meetings' tasks 11%, parsing joins and tokens 10% (a third of it again at the owner), and gRPC's transports with the proxy 13%. Parsing only at the owner would gain about 2%. The next idea with more than 10% is to send clients to the owner.

## Reading the clock woke the monitor thread

`unix.ClockGettime` notifies the Go scheduler, and every node reads `CLOCK_BOOTTIME` after each wake-up. That restarted the monitor thread's polling. With a raw system call, that thread fell from 20% to 10% of a forwarder with 300 idle members, and the call's own 2.5% went too (one profile each, on four shared vCPUs). The other roles have the timer slack, and gain about nothing.

## Against 1bae2d4

`durable-joins.yaml --scale 0.04` makes 400 joins per second on 15 gateways. Both versions ran side by side on 16 vCPUs each of an AMD EPYC VM, and again with the halves exchanged. Cores from 4 to 16 s:

| | Gateways | Global controllers | Zone controllers | Per join, with all idle work |
|---|---|---|---|---|
| 1bae2d4 | 2.8, 2.7 | 1.9, 1.9 | 0.3, 0.3 | 12.4 ms |
| With all changes of this entry | 2.2, 2.1 | 1.3, 1.2 | 0.2, 0.2 | 9.1 ms |

**A join costs 27% less, which is not half.** An idle member costs [under half](#both-changes-on-idle-cores). These figures exceed the 5.8 ms of an earlier run, probably because each of the 63 processes finds an idle CPU for every wake-up, and batches nothing.

Merging the store's groups for 10 ms instead of 3 was tried and not kept. In two alternating pairs at 250 joins per second on four busy vCPUs, the store used 0.69 cores against 0.69 and 0.72, and the median join took 39 and 43 ms against 31 and 32.

The bottleneck is the number of wake-ups: a join crosses about ten connections, and system calls with Go's scheduler are about a third of a gateway's time. The next idea is still to send clients to the owner, which removes the proxy, a second parse and a second token check.
