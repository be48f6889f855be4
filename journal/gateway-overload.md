# Keeping connected clients served while joins overload a gateway

All figures are from real processes on one 32-vCPU AMD EPYC VM that was shared with other work.

## Problem

The first run with 5,000 TLS joins per second admitted 2,121 of 60,325 participants. Handshakes filled the Go run queues, heartbeats and lease renewals came late, connected clients reconnected, and their handshakes made it worse. The limit on joins in progress never acted, because the CPU was gone before a join was parsed.

## Handshake gate

One core for the gateway, the store and all controllers. 11,700 joins arrive in 5 s, about five times its capacity, and keep retrying. One run each; the generator's own delay was above its limit during the burst in all three, and without a gate it ran out of descriptors at the end.

| Design | Joined at 10, 15, 20 s | Goodput from 10 to 20 s |
|---|---|---|
| None | 778, 798, 817 | 4/s |
| Wait in `GetConfigForClient`, released one per scheduler turn, newest first | 3,099, 3,245, 3,319 | 22/s |
| The same queue in front of `Accept` (chosen) | 3,451, 5,232, 6,339 | 289/s |

The second design kept the members' rosters current, within 0.85 s, and looked sufficient. But 9,000 waiting clients retried about 5,000 times per second, and the goroutine, read and ClientHello parse of each shed connection left no time for handshakes. A connection that waits unread costs an accept and a close.

Not tried: a short kernel backlog. It would shed for free, but drops SYNs in the harmless burst after a gateway failover.

A shed connection gets no error code, which the promise checker counts as a violation. No design here avoids that: the refusal would cost the handshake.

## Heartbeats

With members idle, WebSocket writes were 32% of a gateway's CPU, about 21 µs each on loopback. Heartbeats every 400 ms with a timeout of 1 s became 1 s and 2 s; the share fell to 18%. The last member resumes 2.3 s after its gateway is paused, within the target of 3 s.

## A grace period after the lease

Closing every WebSocket on one late renewal was part of the collapse, so the gateway waited 400 ms. The grace period was removed when gateways got a lease of 1.6 s, which does the same in one place.

## Durable joins per second

Target: 10,000 per second with p99 under 100 ms. `BenchmarkDurableJoins` on 16 vCPUs, host load average 45 to 220. Every run acknowledged all joins.

| Change | p50 | p99 |
|---|---|---|
| First version | 34 ms | 325 ms |
| No roster read for a meeting that was just created | 30, 30, 39 ms | 124, 139, 176 ms |
| The same with `GOGC=300` in all processes | 24, 26 ms | 123, 124 ms |
| Classes start throughout the run instead of in its first seconds | 41 ms | 158 ms |

The latency target is missed on this machine. `GOGC=300` saves 6% of the CPU for 70% more memory per member and is not the default. The guess that the burst of new meetings makes the tail was wrong, as the last row shows. etcd's single apply thread was 64% busy, and 42% of that was the three comparisons of each commit. The next idea is to compare the cluster generation once per group instead of once per meeting.

With TLS the rate does not fit one machine: a join costs about 2.5 ms in the gateways and as much in the generator, with a flat profile.
