# False fences under overload

Figures are from real processes on a 32-vCPU AMD EPYC VM shared with other work, one run each.

## Problem

The first `forwarder-crash.yaml` run had a load average of 177 around it. With one injected fault, the leader fenced 15 times in 50 s. Gateways expired 43 times and were fenced 12 times. Each expiry closed all of a gateway's WebSockets, the reconnections saturated it again, and 1,949 of 2,879 sessions were not admitted in time.

Wrong guess: that an adaptive timeout at the voters would be enough. It protects against a fence, but a holder that reads its grants late expires by itself.

## Changes

They were made together, so their separate gains are not measured.

| Change | Reason |
|---|---|
| The renewing goroutine waits on a timer and drains its socket without blocking | In a saturated Go process, a goroutine that the network poller wakes joins the global run queue. A timer's goroutine runs next. It is also one goroutine wakeup per renewal instead of four |
| Events and load reports moved to another goroutine, with no shared lock | Closing the WebSockets ran on the renewing goroutine, and so delayed the next renewal |
| Gateways hold 1.6 s instead of 400 ms | The owner epoch fences a gateway, so its lease only bounds the takeover time, which may be 3 s |

Afterwards, `node-faults.yaml` at half scale had a load average near 75 and generator stalls of up to 620 ms. It had 6 fences, one for each injected fault that needs one. The full-scale run before the changes had 40.

## The adaptive timeout

| Version | Outcome |
|---|---|
| 1.5 times the longest recent gap of any node | A gateway that was paused for 6 s counted as a gap. A forwarder killed 8 s later was replaced after 750 ms instead of about 420 ms |
| 1.5 times the second-longest gap, with a half-life of 5 s | Kept. One fault has no effect; overload produces many gaps |

A voter also ignores silence during its own stall, and the leader dates a report by its query, because a healed TCP connection delivers old suspicions first.

## The first fix caused a livelock

A node without a lease polled its socket after 1, 2, 4 ms and so on: seven wakeups per renewal. With 400 forwarders on 4 cores, one slow start was enough. The polling took the CPU from the voters, their sockets queued seconds of requests, every grant came too late, and some forwarders were fenced 15 times in two minutes without end. `perf` showed the time in context switches and Go's `sysmon`, not in the protocol: a grant costs 0.9 µs (`BenchmarkGrant`).

| Change | Forwarders | Controllers, store and gateway |
|---|---|---|
| Before, in a run that started well | 1.77 cores | 1.02 cores |
| One early poll per episode, the node's socket outside Go's network poller, slower tickers, and voters skip requests that a backlog has made useless | 1.61 | 0.96 |
| Voters answer once per 10 ms tick instead of waking for each datagram | 1.61 | 0.58 |

An idle forwarder still makes 121 context switches per second for about 12 timer wakeups. The next gain would be a longer renewal interval for forwarders that have no meetings.

## Complaints

Gateways and forwarders report nodes that they cannot reach. A fence moves hundreds of meetings, so a complaint counts only if its reporter names a single suspect, lasts for seconds, and is not explained by a zone's partition.
