# The control plane against its targets

The goal was a closure day: a million people present, and 450,000 joins in 90 s. Each linked entry has the method and all runs.

## Mechanisms

| Mechanism | Shown by |
|---|---|
| Microphones, hands, chat and moderation in `churn`, [checked](roster-churn.md) | `TestViolationsOfMicrophonesHandsAndModerationAreReported`, `TestChatViolationsAreReported` |
| The simulator [charges the leader and the store](control-costs.md) | `TestLeaderThatComputesForSecondsFailsRun`, `TestSaturatedStoreDelaysStudentsAndServesTeachers` |
| [Bounded commits, priorities and early refusals](store-overload.md) | The tests of `commitqueue`, and `store-overload.yaml` |
| [No scans in the leader](leader-scans.md), and [a week's timetable](lesson-resource.md#the-index) | `BenchmarkLargeFleet`, and `BenchmarkTimetable` with 1.2 million lessons |
| [Shards](meeting-shards.md), their addition, backup and fences | `TestShardMeetingsOnRealCluster`, `TestAddShardsThroughCrashes`, `TestPromisesHoldBetweenShards` |
| Chat is budgeted by its audience | `TestChatOfManyStudentsStaysBelowQuarterOfBaseLayer` |

## Figures

| Target | Result |
|---|---|
| `closure-day.yaml` passes in simulation | [Reached](closure-day.md#result), last on seed 9400008 with 1,451,917 sessions |
| A twentieth passes on real processes | **Missed**; see below |
| Four shards commit 3.4 times as much as one | [Reached](meeting-shards.md#throughput): at least 3.7 times, on separate machines |
| 10,000 joins per second within 100 ms at p99, beside 20,000 changes | [67 ms](meeting-shards.md#the-benchmarks-own-garbage-collections) without the clients' handshakes. **Missed with them**; see below |
| 90% of the commit rate at three times the capacity, teachers first, normal latency 5 s later | [97%](store-overload.md#a-scenario-that-measures-the-capacity) in the one full-size run whose throttled leader kept its term, of three. That run had a surge factor of 20, and the scenario's 24 has not run at full size. Moderation 1.5 s and afterwards 44 ms at p99 |
| Everybody is admitted with `fsync` at 500 ms | Reached: 1,000 of 1,000, each answered within 5 s |
| No call of the leader over 50 ms at five times the fleet | [Reached](leader-scans.md#the-writes-of-a-step): 37 and 40 ms in simulated losses of a zone. **Not shown for `closure-day.yaml`**, whose longest call took 83 ms of real time on shared vCPUs. That includes the simulator's garbage collections, and was not attributed |
| A new leader serves within 1 s | [Reached](term-start.md#a-deadline-for-the-election): at most 0.77 s in 30 kills. 115,000 meetings add 0.06 to 0.15 s |
| Half the roster bytes with 3,000 members | [Reached](assembly-roster-bytes.md) with short IDs: 43%. With UUIDs it is 61%, by calculation |
| No violation under faults of any group, also during an addition | `shard-faults.yaml` passes, last on seed 9400007. [`shard-power-loss.yaml`](meeting-shards.md#power-losses-and-replaced-disks) lost no write in any run, but has no valid run at full size |
| Half the control plane's CPU time | [Reached per idle member, and **missed per join**](control-plane-cpu.md#against-1bae2d4): 27% less |

## The misses

| Target | Measured approaches | Bottleneck | Next idea |
|---|---|---|---|
| The twentieth | A priority for the generator; one DTLS task per session; raw clock reads and fewer loops; a still higher priority; a wait after a refusal | One machine runs 200 servers and all clients' handshakes. After the zone's loss, refused connections take the CPUs from the accepted ones | Run the generator on its own machines. Let a resume wait for a new owner on its connection, instead of opening another after `unavailable` |
| Joins with handshakes: [147 ms](join-cost.md#10000-joins-per-second-on-separate-machines), without changes, before shards | One guard per group; deferred deltas; gRPC without `net/http`; resident heaps | Seven round trips through user-space tunnels, and two commits in sequence for a meeting's first member | Commit that member with the assignment. Repeat the run with shards and 256 MB heaps, which gained 20 ms |
| CPU time per join | A timer slack; paced small groups; stacks grown once; a longer merge interval | Wake-ups on about ten connections per join | Send clients to the owner instead of proxying them |
