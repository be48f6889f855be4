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

## A refusal that needs no handshake

The gate first closed a connection without an error code, which broke promise 4. The belief that any refusal costs the handshake was wrong: a TLS alert may precede it.

An error inside TLS was not built. TLS and the upgrade are 44% of a join's CPU, so refusing four joins of five that way needs more than the whole gateway. The alert costs an accept, a read, a write and a close: 21% of the core at five times capacity. The read is needed, because closing a socket with unread data sends a reset. The wait fell from 1.8 to 1 s, below the client's timeout, and clients now back off to 6 s instead of 0.8 s.

A gateway alone on one core, with classes of 24 that arrive in 10 s and keep retrying. One run each.

| Design | Offered joins/s | Joined at 5, 10, 20 s | Violations | Longest roster delay |
|---|---|---|---|---|
| Close after 1.8 s. Invalid: the retries overloaded the generator | 2,410 | 3,090, 4,441, 7,816 | 138,786 | 12.4 s |
| Alert, backoff, X25519 while congested | 2,410 | 3,878, 6,209, 10,748 | 0 | 0.1 s |
| The same with the savings below | 3,630 | 3,421, 5,613, 11,686 | 0 | 2.9 s |
| The same, near capacity | 720 | 3,094, 6,632, all | 0 | 2.9 s |

Goodput at five times capacity is thus 85% of that at capacity, and 62% in the worst 5 s. Two limits remain. A browser does not expose the alert, so its client makes up `unavailable`. And a resuming member is refused like a newcomer; it only retries sooner.

A gateway without a free descriptor could not refuse at all, so its connection limit now follows the limit of open files.

## Savings during congestion

At 275 joins per second, one core for two gateways, the store and all controllers admitted only about 190. WebSocket writes were 17% of that core, and the store 33%, mostly per Raft proposal. A congested gateway now announces heartbeats of 3 s, defers deltas to match and starts a commit group every 60 ms. These were measured only together, and with a lower budget for prompt deltas, in one run each:

| | Joined at 10 s | Acknowledgement p99 | Smooth |
|---|---|---|---|
| Before | 1,914 | 16.2 s | 57.6% |
| After | 2,747 | 2.6 s | 99.1% |

The longer groups and X25519 at first ended as soon as the wait fell below 100 ms, so the queue stayed there, and bursts reached the refusal. Congestion now lasts for at least 2 s. At 306 joins per second, in three alternating pairs:

| | First frame p50 | First frame p99 |
|---|---|---|
| No minimum | 541, 605, 651 ms | 3.6, 3.7, 4.1 s |
| 2 s (chosen) | 473, 476, 641 ms | 1.1, 1.1, 8.5 s |

In the last run, 6% were not admitted within 5 s. The generator's delay doubled in it too, which suggests other work on the machine; that was not verified.

The price is that clients notice a congested gateway's silent failure after 4 s instead of 2 s.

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

The latency target is missed on this machine. `GOGC=300` saves 6% of the CPU for 70% more memory per member and is not the default. The guess that the burst of new meetings makes the tail was wrong, as the last row shows. etcd's single apply thread was 64% busy, and 42% of that was the three comparisons of each commit. [One guard per group](store-group-commit.md#one-guard-per-group) followed.

With TLS the rate does not fit one machine: a join costs about 2.5 ms in the gateways and as much in the generator, with a flat profile.

## Recorded runs

`scenarios/durable-joins.yaml`, one run on 32 AMD EPYC virtual machines with 5 to 8 vCPUs, connected by user-space tunnels with a round trip of 3 ms, admitted 180,676 sessions at 10,000 per second with no violation. The acknowledgement took 67 ms at p50 and **147 ms at p99, which misses the bound of 100 ms**. That includes the TCP, TLS and WebSocket handshakes.

| Role | Cores | CPU per join | Memory per participant |
|---|---|---|---|
| 15 gateways | 32.7 | 3.3 ms, with its deltas and heartbeats | 36 KB |
| 3 global controllers with the store | 4.9, of which the leader 2.5 | 0.5 ms | 0.9 to 1.1 KB in each |
| 36 forwarders, without media | 4.1 | 0.4 ms | 0.9 KB |

The tunnels and the kernel used about 24 more cores on those machines. The store's single apply goroutine was 33% to 48% busy. Memory is the growth during the joins: a gateway starts with a resident heap of 32 MB and a global controller with 64 MB, and both may grow to three times their live data. `GOMEMLIMIT` caps that.

The other figures are from real processes on one 32-vCPU AMD EPYC VM with AVX-512, shared with other work.

`go test ./internal/gateway -run '^$' -bench DurableJoins -benchtime 1x -joins.gateways 5` sends the same joins without the clients' TLS and WebSockets. On 20 vCPUs with no added delay, p50 was 14 to 21 ms and p99 47 to 106 ms in three runs, of which two had twice the initial heap.

| New TLS joins/s offered to a gateway on one core, for 10 s | Admitted/s | Refusal at p99 | Attempts without an answer in 5 s |
|---|---|---|---|
| 720, which just congests it | All | | 0 |
| 3,630, and their retries | 620 | 698 ms | 0 |

| Other figure | Value |
|---|---|
| Last member resumed after its gateway or owner was killed, paused, cut off (one run, 51 to 75 members each) | 1.9 s, 2.3 s, 2.1 s |
| 2,500 members join one meeting in 30 s over home links: first frame at p99 | 948 ms |
| Most roster bytes of one of 3,000 members (simulated); without `compact_students` | 88,000; 203,000 |
| Last acknowledgement after 3,000 members raise a hand at once (`-bench RaisedHands`, 8 vCPUs, three runs); for clients without `compact_hands` | 0.18 to 0.34 s; 0.58 to 1.17 s |
| Gateway CPU per member in the 3 s around a re-homing of 5,813 with new connections | 0.47 ms |

`go test ./internal/gateway -run '^$' -bench API -benchtime 50x`, on 4 vCPUs, in ms per call with its TLS handshake:

| Members | Token | Status, lists, provider groups | Set or delete a schedule or drain | Meeting | Participant | `mute_all` | Attendance | Audit |
|---|---|---|---|---|---|---|---|---|
| 30 | 4 | 4 to 6 | 6 to 9 | 12 | 13 | 14 | 13 | 15 |
| 3,000 | 4 | 3 to 6 | 8 to 10 | 26 | 14 | 16 | 32 to 40 | 30 |
