# The store's backlog stays in the gateways

## Problem

Each attempt had a timeout of 1 s. etcd still applied an abandoned group, its slot went to the next group, and each of its meetings retried with guards and a write of the barrier. Nothing bounded etcd's queue, so once that exceeded 1 s, no answer arrived in time. With `fsync` at 500 ms, the same timeout admitted 0 to 5% of the sessions.

## Options

| Option | Assessment |
|---|---|
| A longer timeout | Slows each failover of the store. 96 gateways could also have 10 s of work in flight, and etcd's own timeout is 6 s (calculated) |
| Wait while the applied index advances | etcd's status request waits for the database's commit, by its source, so a slow disk looks like a dead member |
| **Wait while the member leads in the same term and answers from memory** | Built. It may withhold its status for 2 s. A dead, paused or deposed member is still abandoned after 1 s |
| A fixed share of operations in flight per gateway | Not built: it depends on the store's speed and on even load |
| **A window per gateway that follows the latency** | Built, with a target of 300 ms. In a model at three times the capacity, the store's longest queue is 0.2, 0.8 and 0.8 s with 2, 20 and 100 gateways |

The queue sends the leader's writes and roster loads first, outside the window, then moderation, then joins, leaves and teachers' changes. A meeting has one commit at a time, so a waiting request raises the priority of the commit before it. Students' changes are refused at once behind two windows of backlog.

## Measurements

`store-overload.yaml` on real processes, on an idle 32-vCPU AMD EPYC VM: 12 gateways, and 12,000 changes per second for 15 s while the store's leader is throttled. The builds alternate, with one run per row.

| Leader's CPU, as a share of its earlier use | Build | Commits per second in the surge, lowest 5 s (share of the peak) | Unknown outcomes | Moderation p99 | p99 from 5 s after the surge | Violations |
|---|---|---|---|---|---|---|
| 0.8 | 1806749 | 9,130 (92%) | 0 | 874 ms | 22 ms | 0 |
| | 5d81c28 | 10,000 (94%) | 0 | 572 ms | 24 ms | 0 |
| 0.5 | 1806749 | 2,830 (38%) | 76,975 | 14.7 s | 18.2 s | 2,844 |
| | 5d81c28 | 5,420 (75%) | 0 | 1.0 s | 22 ms | 0 |
| 0.3 | 1806749 | 0 | 91,509 | 14.8 s | 19.5 s | 0 |
| | 5d81c28 | 0 | 0 | 15.0 s | 22 ms | 0 |

The collapse is real, and recovery is fixed. **The target of 90% of the peak rate is missed** at twice the capacity (0.5) and beyond. The scenario now has 0.4, which interpolates to three times the capacity, and has not run.

At 0.3, the new build acknowledged 61,000 changes and the old one 98,000. The old one lost its leader's term there and at 0.5, which may have moved the work to an unthrottled member. The rate counts commits when the bench's watch sees them, and that watch uses the throttled member. No attempt timed out, so the 0 may be a late watch. The next step is to count by acknowledgements, and to let a slow leader resign.

With `fsync` at 400 to 600 ms on all members and 50 joins per second, 1,000 of 1,000 sessions were admitted (one run, shared cores). 36 of them waited over 5 s for an answer. By reading, a first join can spend 2.5 s on its route and 2.5 s on its commit, and the client reconnects after 4 s.

## Wrong guesses

- The first scenario tried to saturate an unthrottled store with 60,000 members on 24 gateways. Admissions stopped at 37,200 in both builds, presumably at the forwarders' capacity. The machine was then saturated, the generator was seconds late, and commits stopped in both. The old build had 497,239 unknown outcomes and the new one 7,547. Whether 23,000 retrying joiners can stop a cluster that has enough CPU is not known.
- One run on four starved cores, with the generator 17 s late, had 90 stored changes that check 1 could not explain. Its history was not kept ([probable cause](overload-violations.md)). A quorum loss of 23 s during 1,000 joins did not reproduce it. It showed 21 and 25 joins without an answer for 5 s, before and after this change: the Go client renewed its session ID, and so its connection, just before the answer. It now waits for the answer, and one more run had none.

## Watches caused a second collapse

The scenario's first full run, at 0.4, made only 550 commits per second, and moderation took 15.5 s. The leader's profile had 27% in `syncWatchers`, and 15% in the garbage collection behind it.

Each watch checks its member with a linearizable read, which had a fixed timeout of 1 s. When that passed, two things followed. The client left the leader, with its commits, and attempts on a follower are abandoned after 1 s. And the watch resumed from its last event. For a quiet prefix such as the revocations that is arbitrarily old, so etcd decoded all later writes while it held the lock of its store. Every failover of the store had that second cost too.

The check now waits for a confirmed leader as a commit does, and members send progress notifications every second. etcd also no longer formats slow requests for warnings that nobody logs (2%). These were measured only together.

Real processes, one run per row, with the leader at 0.4 of its earlier CPU use. The first three ran on 20 busy vCPUs of a shared AMD EPYC VM, and the last on an idle one:

| Offered changes per second | Mean commits per second while throttled | Lowest 5 s | Moderation p99 | p99 from 5 s after |
|---|---|---|---|---|
| 12,000, before | 550 | 230 | 15.5 s | 48 ms |
| 2,500, about the capacity | 2,330 | 2,090 | 1.2 s | 45 ms |
| 7,000, three times that | 2,200 | 1,960 | 1.9 s | 54 ms |
| 12,000, about seven times it on that VM | 1,530 | 1,250 | 3.5 s | 44 ms |

At three times the capacity, 94% of the rate remains. The best single seconds of both runs had 3,300 to 3,700 commits; dips every 4 to 5 s, probably garbage collections and checkpoints, take the rest.

**`store-overload.yaml` still fails**, and was not changed. Its factor of 0.4 was a wrong interpolation: it offers five to seven times the capacity. Its share also divides by the run's peak, which is the unthrottled leader's work on the backlog (15,000 in one second). A correct criterion needs a phase at the capacity under the same throttle.

## The first join's deadline

With `fsync` at 500 ms, a first join could wait 2.5 s for its route and 2.5 s for its commit. The owner now answers it with `outcome_unknown` 3 to 3.5 s after its connection opened. With 50 joins per second and `fsync` at 400 to 600 ms, all 1,000 sessions were admitted, and none waited 5 s for an answer; 7 had just before. That is one run each, and a longer interval between the database's commits may share the credit.

## A scenario that measures the capacity

The scenario was wrong in two ways: nothing checked that its load was three times the capacity, and its peak came from the unthrottled leader. Its load now rises through the capacity for 20 s under the same throttle, and then stays for 15 s. `surge_commit_rate_share` divides the rate of those 15 s by that of the surge's best 15 s. The new criterion `surge_load_factor` requires writes at three times that peak. The other bounds are unchanged.

The first version compared the lowest 5 s with the highest. That measured the garbage collector: under a throttle of 0.2 cores, each collection stops the commits for 0.5 to 0.8 s, every 3 to 4 s, so 5 s contain one or two. A run with 97% by the new measure had 77%. Such a stop can also end the leader's term, and its successor is not throttled. The run then fails on its load factor.

Real processes, one run per row. The first three had 12 or 24 vCPUs of a 32-vCPU AMD EPYC VM, and the others four shared vCPUs, 30% of the members and 3 gateways:

| Throttle, surge factor | Change | Result |
|---|---|---|
| 0.4, 12 | | The leader lost its term after 3 s |
| 0.55, 20 | | 97%: 3,894 of 4,022 commits per second, and 3,352 in the lowest 5 s. One sampled second had 3.2 times that load. Moderation took 1.5 s at p99, and requests 44 ms afterwards |
| 0.7, 30 | | The leader lost its term after 25 s. Its successor committed 27,000 per second |
| 0.55, 24 | | 89% at 2.1 times. 11% of the attempts had an unknown outcome |
| The same | A backlog of one window instead of two | 90% at 1.9 times, and 7%. Not kept: within the noise |
| The same | A minimum heap of 256 MB | Fewer collections, each as long. The leader lost its term |
| The same | One processor per node | Stops of the same length |

The leader allocates 12 KB per commit, nearly all inside etcd: 19% for traces that nobody reads, and 9% for copies of its write buffer. The rate also falls with time, probably because each collection and checkpoint visits the growing history.

## A longer election timeout

Under a quota, a collection stops the whole process, so followers cannot tell it from a paused host. Real processes on four shared vCPUs, with SIGSTOP in place of the collection:

| Election timeout | Terms that six pauses of 0.8 s ended | New leader after a lasting pause, four times |
|---|---|---|
| 0.5 s | 6 | 0.52 to 0.59 s |
| 1 s | 0 | 1.06 to 1.33 s |

The longer one was not kept: [guarantees.md](../docs/guarantees.md) promises a new leader within 0.8 s. No timeout both replaces a leader that is silent for 0.8 s and keeps one, so only shorter stops can end this bug, and the three changes above did not shorten them. `TestLeaderKeepsItsTermThroughGarbageCollectionsUnderCPUQuota` is the expected failure. It has no quota and no load, so it would not notice shorter collections.
