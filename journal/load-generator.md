# The load generator

Figures are from real processes on one 32-vCPU AMD EPYC VM that was shared with other work, unless they say otherwise. The load average was 30 to 140 during most of them, so they are upper bounds and small differences mean nothing.

## Problem

A run is invalid if the generator is more than 10 ms late at p99. It has to emulate a link for every packet of up to 20,000 viewers, or hold 180,000 WebSockets, within 20,000 descriptors per process.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Sockets | A few wildcard sockets per loop, polled every millisecond, with one 127.x address per client | A socket and goroutine per client costs four times as much per packet. It remains for clusters on other machines, where a client has no address of its own |
| Time | A session sees each event at its scheduled time, not at the time at which the loop got to it | With the real time, each late tick appears to the bandwidth estimator as a queue |
| Messages from goroutines | They enter the timer wheel with the time of posting | Handling them at the wheel's time would record an acknowledgement before it arrived, which the linearizability check would report |
| Queues shared by processes | Atomic words in a mapped file | One emulator process in the path would copy every packet twice more |
| Source ports | Selected at `connect` | `bind` to port 0 takes the port from every later `connect` on the machine, which ends at 28,000 clients |
| `cpu_throttle` | SIGSTOP and SIGCONT against the process's CPU clock | Control groups need privileges |
| A client that vanishes | A socket filter drops its incoming segments | Closing the socket tells the gateway. Only stopping reads lets the kernel keep acknowledging |

## What each change gained

| Change | Before | After |
|---|---|---|
| Huge pages for the heap. One pair of runs, 1,650 viewers; the second had 6% less traffic | Loops 37.8 CPU-s, of which 13.2 in the client's packet path | 27.9 and 8.9 CPU-s |
| After the handshakes, the timer wheel delays a signaling message in place of the socket | Three reads and two wake-ups per message | Two reads and one wake-up. Not timed alone |
| The client finds a roster entry by hash. Separate machines | 33 of 211 CPU-s on a worker with half of an assembly | Not timed alone; see `separate-machines.md` |

## Wrong guesses and defects

- Dropping an acknowledgement dropped its whole message, with the roster delta in it. The checker reported a roster that was outdated for 9 s. TCP cannot lose one message and deliver the next, so now only the acknowledgement is removed.
- A client that was still being refused at its departure kept retrying, and replaced its own next session.
- When a join was answered twice and the first answer was dropped, the second was not recorded, and the session counted as never admitted.
- The heap was advised for huge pages through `make([]byte, 8 GB)`. The runtime clears the whole slice if its first page was used before. That happened on 2 of 24 machines and took 30 s.
- A publisher whose pictures were 17 s old looked like a late capture clock. The link samples showed 4 video packets per second leaving the client's pacer.
- The first storm on one machine collapsed at 1,400 sessions. The generator was starved, so clients missed heartbeats and reconnected, and each reconnection cost another millisecond of TLS. The generator does not hide its own lateness from clients; such a run is invalid anyway.

## Twenty thousand viewers

These figures are from real processes on a 32-vCPU AMD EPYC VM with AVX-512, shared with other work. Nearly every vCPU was busy. The aim was a third of the CPU per packet. **The result is 70% of it**: from 6.4 to 4.6 µs at 775 viewers per core. Most of the gain in usable load came from removing stalls.

Consecutive runs differ by more than most changes gain, so variants ran at the same time, as workers of one bench. The final comparison had two runs with two workers of each version, on swapped cores: 5.9 to 7.2 µs before, and 4.0 to 5.1 µs after. Each other row is one run.

| Change | Before | After |
|---|---|---|
| A resident heap (`5537e2a`). The first access to memory costs 3.4 ms per MB on this VM, again after 2 s of being free. 2,114 viewers on 2 cores | Delay p99 2,261 ms. Page faults were 19% of a profile | 754 ms |
| Decrypt and checksum on receipt, queue a descriptor, one wheel entry per batch (`793fe16`). The same load | 6.1 µs, 754 ms | 4.9 µs, 303 ms |
| Prefetch lists per session (`6e37503`). Simultaneous workers; consecutive runs showed only 5% | 6.5 µs | 5.2 µs |
| No garbage collection during a run (`5294cd3`) | One mark phase took 228 ms | None in a run with 3,908 joins and a failover |
| At most 8 sockets per loop in place of 32. Measured with about 5 against 20, on different cores | 5.4, 5.4 µs | 6.0, 4.4 µs: not resolved |
| One process and core per loop, with the kernel's arrival times. 3,908 viewers on 4 cores, steady state | p99 of each second 4 to 31 ms | 2 to 6 ms |
| A descriptor table of its final size. Each doubling waits for an RCU grace period | 20 to 40 ms at 64, 128, 256, 512 and 1,024 sockets | No such stall |
| Handshakes after the due events, one at a time | p99 204 ms in a failover's worst second | 5 ms |
| Large roster messages likewise, together with the client's faster JSON decoder. The joins of `assembly.yaml` | 30 ms | 9.5 ms |
| History files are written by another goroutine | One loop stalled for 176 ms, cause not proven | Not measured alone |

A datagram's scheduling delay counts from the end of its batch. In the final comparison that gave 2 to 3 ms at p99. Workers that counted from each datagram's own arrival reported 10 ms, which is the length of a batch. A server sees only the responses, and each of those has its own sample.

At 1,260 viewers per core a packet costs 3.9 µs:

| Part | Share |
|---|---|
| `recvmmsg`, mostly cache misses on buffers that another core wrote | 31% |
| `sendmmsg` of feedback and publishers' media, about 5.5 µs per datagram | 23% |
| Parsing, decryption, checksum and queueing | 12% |
| Delivery, decoding and records | 9% |
| WebSocket reads | 4% |
| Prefetching, links, timers, publishers and the scheduler | 21% |

The kernel alone costs a third of the old total, so the aim is out of reach with UDP sockets and without `UDP_GRO`. A packet ring on the loopback device would receive unsegmented messages and lower the forwarder's cost, as `UDP_GRO` does. Scoring 20,573 sessions takes 3 s.

What did not help:

- Sending once per poll, in place of once per wheel slot, saved nothing (5.6 against 5.2 µs), and would hide up to 2 ms of lateness.
- A process-wide cache of parsed roster messages left the assembly invalid at 30 ms. The stall came from applying 3,000 copies of a delta at once.
- Neither the shared provider queue nor the checksum was a bottleneck: all links together take 1% and the checksum 2%, and `provider-collapse.yaml` costs 4.2 µs per packet like any other load.

## Not reached

With 20,573 viewers and 3.1 million packets/s, the generator uses 13 of its 16 cores and drops nothing, but its delay is 10.9 ms at p99. Equal workers differed by 20% in CPU time, so single loops fall behind while others have room. The next idea is to rotate the workers over the cores. [large-scenarios.md](large-scenarios.md) has the runs.
