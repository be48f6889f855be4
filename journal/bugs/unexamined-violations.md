# unexamined-violations

**Found by** a model that read this journal: thousands of violations in runs on a starved machine had never been read.

Their histories were not kept. So seven smaller runs of real processes were made, each with all servers and the generator on 2 or 4 cores of a busy VM. A model read the type of every violation, and five sessions' timelines.

| Run | Generator delay p99 | Violations |
|---|---|---|
| `camera-surge` 8101, scale 0.15 | 172 ms | 641 freezes |
| `full-fleet-failover` 8102, scale 0.1 | 8 ms | None |
| The same, scale 0.15, 2 cores | 1.7 s | 2 freezes |
| `cpu-overload` 8103, scale 0.15 | 29 ms | 91 freezes, 1 refused re-homing |
| `school-hour` 7501, scale 1.2, 2 cores | 13.8 s | 3,908 unanswered joins, 871 outdated rosters, 210 late downshifts, 1.3% repair |
| A short school hour at scale 0.4, every node throttled to 30% for 30 s, and a kill | 48 ms | 770 freezes, 11 late downshifts |
| The same with only the control nodes throttled | 287 ms | 10 late downshifts |

**No run had an eviction, lost data, differing rosters, a stale delivery, a duplicate or a switch outside a keyframe.** All violations but two are missed deadlines. At a delay of 13.8 s the generator's own clients time out. The two timelines of late downshifts lacked a gateway, so subscriptions and suspension notices waited. The refused offer belongs to `rehoming-refused.md`.

**Fix.** None. The evictions of the old runs did not recur, so their cause is still unknown, and these runs are far smaller than those.
