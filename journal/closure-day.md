# The closure day

## Problem

`galemeet simulate` modelled one etcd group, so `closure-day.yaml` could only fail on the store's capacity. It had never run to its end with roster traffic.

## The model

Each shard now has its own thread, and each committer one production queue per shard. Shards take commits during the global election, and a term starts with their fences. All groups share one sequence of versions, and a shard's faults are not simulated; `failovertest` covers both. The merging of groups is not credited. The scenario has 8 shards, the number calculated for 53,000 commits per second.

The runs below are `closure-day.yaml --scale 0.05 --fleet-scale 0.05 --control-factor 20`, which keeps all 96 gateways and takes a minute. `closure-day-twentieth.yaml` has one gateway per zone, which hides the first defect.

## Two defects, both at the loss of the zone

**Resumes overloaded the leader.** Each waiting resume asked for its meeting's owner every 50 ms. Calls are shared only per gateway and meeting, and a report of silence is not shared at all. The leader had 2.3 s of queued work, and the longest admission took 9.7 s.

| Option | Assessment |
|---|---|
| A longer interval | Not built: it slows every small failover |
| The leader holds each call until the owner changes | Not built: the first calls alone are 3 s of its time, if 260,000 members resume |
| The leader pushes the next assignment to gateways that have asked | Not built: it needs state per gateway and meeting, and a repetition after each election |
| **Lookups share calls, with four in flight per gateway** | Built. The queue at the leader is bounded by the number of gateways, and a lone lookup starts at once. A lookup holds the mutex for 4 µs with cold caches (`BenchmarkTermStart`); the first guess was 2 |

A batch waits at most 100 ms for assignments that are being written, so that a slow shard does not hold the lookups of the others.

**Newcomers waited for the zone's lease**, which is 5 s like their deadline. A meeting leaves a silent zone once most of its members report silence. That never happens if only its owner is there, or if its first members are just joining. Now any request replaces a silent owner if no forwarder is silent. A new join moves the meeting if at most one member has not reported: one member has nobody to be separated from. Counting newcomers as votes was rejected, because in a partition they could outvote a running class.

Flow mode's members also never reported silence. They now do, 550 ms after losing a connection.

The three changes were measured only together: 0.8 s of queued work at 2 µs per lookup, and a longest admission of 1.8 s.

## Result

Simulation, on one core of a shared AMD EPYC VM: about 20 minutes and 17 GB per run.

| Seed | Admitted | Longest admission | Joins, changes at p99 | Longest queue of the leader, of a shard | Violations |
|---|---|---|---|---|---|
| 41 | All 1,446,548 | 1.7 s | 87, 50 ms | 184, 21 ms | 0 |
| 90210, not used before | All | 1.6 s | 86, 52 ms | 169, 21 ms | 0 |

The busiest shard was 45% busy. The leader is saturated for about a second after the zone's loss, by the polls. Gateways have unlimited CPU in this model, so it says nothing about 260,000 TLS handshakes.

## A twentieth on real processes

`closure-day-twentieth.yaml` has 72,698 sessions with TLS and DTLS, and about 200 processes. On an idle 32-vCPU AMD EPYC VM it collapsed within 15 s, and never recovered.

| Cores in use, 50,000 members | Generator | Forwarders | Gateways | Shards | Other controllers |
|---|---|---|---|---|---|
| 1,250 joins per second | 8.8 | 10.5 | 4.7 | 2.1 | 1.2 |
| Only roster traffic and leaves | 7.2 | 7.1 | 3.7 | 2.6 | 1.6 |

The profiles are flat, apart from wake-ups. Go's scheduler and monitor thread take 29% of the forwarders, each of which wakes for about 170 connectivity checks per second. The collapse was the generator's own:

- **It competed with the servers as an equal.** Once late, its clients missed heartbeats and reconnected, and TLS handshakes grew from 11% to 28% of its time. `galemeet bench` now raises the priority of workers that share CPUs with servers. The servers then show the lack of CPU time, so no result is flattered.
- **Heartbeats waited behind DTLS.** Each DTLS datagram was a deferred task with a yield, and the session's messages kept their order with it. A late loop received each flight again every 100 ms, so its queue grew by itself: it was 9 s late on 3 busy cores. A session now has one such task, and its messages do not wait for it. At a quarter of the size on shared vCPUs, that alone took the violations from 8,890 to 0, the late admissions from 839 to 0, and the generator's p99 from 8.9 s to 133 ms.

Real processes on the idle VM, one run each:

| Generator | Its delay at p99 | Admitted in time | Evicted | Violations |
|---|---|---|---|---|
| As before | 35.7 s | 50,668 | 109 | 164,172 |
| With priority | 21 ms | 72,353 | 0 | 99 |

**The scenario does not pass.** The second run precedes the change of the DTLS queue. It is invalid too, and its 99 violations are missed deadlines. The machine was saturated: the leader logged 88 fences, where one zone was killed.

The first run's violations are 125,645 joins without an answer in 5 s (each retry counts), 30,144 outdated rosters, 8,257 late chat messages and 125 evictions. One member was removed while its client, over a minute late, still counted as connected. None is a lost or wrong write.

## The loss of the zone decides

The twentieth leaves 8 of 32 vCPUs idle before the zone is lost. Then 13,000 members need a TLS handshake, a resume and a DTLS handshake each, and a gateway refuses a connection that has waited for 1 s. A refused member dials again at once, which costs the generator about 0.8 ms, mostly for TCP and its key shares. The generator has priority, so the refusals take the CPUs from the handshakes that would end them.

A tenth of the size on four shared vCPUs shows both outcomes, one run each:

| Members | Idle before the loss | Change | Connections that failed, per resumed member | Last resume | Violations |
|---|---|---|---|---|---|
| 6,700 | 13% | The generator's niceness at -20 instead of -10 | 2.7 | After 11 s | 17 late rosters |
| 6,000 | 28% | Half the generator's loops, and [raw clock reads](control-plane-cpu.md#reading-the-clock-woke-the-monitor-thread) | 0.3 | After 4 s | 0 |
| 6,000 | 30% | Also, a refused member waits up to 2 s | 0.2 | After 5 s | 0 |

The wait was not kept: it delays the last members, and a real client's CPU is not the servers'. Neither was the niceness. With it, a full run had 2,386 late rosters and chat messages, 0.9% late admissions and joins of 6.6 s at p99, and members of other zones lost their connections too. That run was invalid, and its host withheld 260 vCPU-seconds during the benchmark.

## The mechanism in virtual time

`TestRefusedHandshakesDoNotDelayResumesOnSharedProcessors` is the expected failure. Real client engines share a fiftieth of the 8 idle vCPUs with a model of the gate. A connection costs 0.8 ms, and a resume as much as a join, 3.3 ms. The table has the last resume and the connections per member, one seed each:

| A refused member waits | 4,000 members | 8,000 | 13,000 |
|---|---|---|---|
| Not refused: the work alone, calculated | 2.1 s, 1 | 4.1 s, 1 | 6.7 s, 1 |
| Up to 0.8 s, as now | 2.5 s, 1.8 | 8.0 s, 4.3 | 20.2 s, 11.1 |
| As a newcomer does | 3.3 s, 1.6 | 8.3 s, 2.5 | 16.0 s, 3.2 |
| Up to 3 s | 4.0 s, 1.6 | 7.2 s, 2.2 | 11.2 s, 3.5 |
| Up to 1 s per refusal, and at most 4 s | 3.3 s, 1.7 | 7.8 s, 2.9 | 12.2 s, 4.5 |

No wait was kept. None reaches 5 s with 8,000 members, and each delays the smaller failover. The gain with 13,000 comes from the cost of dialing, which real clients pay on their own processors. At these costs, 13,000 members exceed 5 s on that machine even without a refusal.
