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

## Not reached

The generator was never run with 20,000 full-media viewers. With 1,300 to 1,500 viewers on the loaded machine it used about 1.5 to 1.9 cores, so 20,000 would need more than 16. Receiving and sending in the kernel are 37% of its loops' time. The next ideas are to decrypt a packet while it is in the cache and queue only its header, and to handle a session's packets in groups within its uplink delay.
