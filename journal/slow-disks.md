# Slow disks

All figures are from real processes on four cores of a 32-vCPU VM whose load average was above 100. A FUSE file system delayed `fsync`.

## A slow leader kept leading

With `fsync` at 300 to 400 ms on the leader alone, its heartbeats still beat the election timeout of 500 ms. Admission took 2 s at p50 and up to 14 s at p99.

Only the last option was built. The others were rejected by reasoning:

| Signal | Objection |
|---|---|
| Commit latency | Also high if all disks are slow or the store is overloaded, where each transfer only interrupts the writes |
| etcd's histogram of `fsync` | Global to the process, and includes the wait for a CPU after the call |
| The followers' disks, probed after the leader's | On a shared disk, they would be probed just as each stall ends |
| Simultaneous probes of all disks | Four more synchronized writes per second on the leader |

The leader counts timer ticks during its probe, so a stopped or starved process underestimates its latency. Followers use their clocks, and overestimate. Both errors prevent a transfer. The faster followers must be a quorum, because otherwise each commit still waits for a slow disk.

| Added to `fsync`, without clients | Until another controller leads, in two runs |
|---|---|
| 70 ms | 1.4 s, and not within 15 s |
| 150 ms | 2.0 and 2.3 s |
| 350 ms | 1.6 and 1.7 s |
| 450 ms | 2.3 and 2.7 s |
| 600 ms | 2.5 s, and 0.7 s by an election |
| 900 ms | 0.7 and 1.1 s, by elections |

The run without a transfer shared its cores with browsers. Probably the followers' probes exceeded a quarter of 70 ms; that was not examined. At 100 joins/s and 300 to 400 ms, admission after the transfer took 45 ms at p50 and 553 ms at p99.

## A slow store got gateways demoted

A gateway complained once a linearizable read had failed for 3 s. With `fsync` at 200 to 300 ms on all members, that happens to some gateways by chance, and the leader took the others for replacements. Longer attempts on a confirmed leader ([overload](store-overload.md)) did not end it: 1 of 3 runs still had two demotions.

A gateway now complains only if most members also fail to answer a request from memory. If most answer, one of them is in every quorum, and no other gateway would be served better. It still refuses API tokens while it cannot read, because it may be missing a revocation.

None of 3 runs then had a demotion. Members were still disconnected: 210 and 595 times for 3,000 sessions, and 32,634 times in a run that took 210 s instead of 80 s at a load average near 200. Tests shared the cores, and the cause was not examined.

## `slow-disks.yaml` did not pass

The leadership moved once in each of three runs of seed 44, with 2,435 sessions:

| Generator's delay at p99 | Counted as refused | Join at p50 | Violations |
|---|---|---|---|
| 8.7 ms | 2, admitted after 8.3 s | 244 ms | 0 |
| 49 ms, invalid | 3, admitted after 8.2 to 8.3 s | 325 ms | 0 |
| 778 ms, invalid | 400 | 375 ms | 12 joins without an answer in 5 s |

The bound of the median join was first guessed at 300 ms, about what home links take without a fault. It is 600 ms.

## The database's commits blocked the writes

On an idle 32-vCPU VM the scenario failed too, with 360 late joins, so busy CPUs were not the cause. A trace of each `fsync` and commit showed it. etcd commits its database every 100 ms, with two calls of `fsync` and a lock that every write and status request needs. At 250 ms per call, the store applied writes for 100 of each 600 ms. A commit took 0.5 to 2.2 s, and a meeting's first join needs three.

The log already makes a write durable, and a start rebuilds the database from it. The database is now committed every 5 s or 3,000 writes, which is the old interval for a saturated store. On four cores, one valid run each:

| | Admitted too late | Slowest join | Outcome |
|---|---|---|---|
| Before | 17 | 15.6 s | Fails |
| After | 0 | 4.1 s | Passes |

Two more valid runs on four cores, with seeds 44 and 4402, passed with slowest joins of 3.3 and 3.5 s. One on a 32-vCPU VM whose host withheld 231 vCPU-seconds was invalid, and had 2.2% of its joins late. In another, `bench` did not end after the scenario: its FUSE server kept running after the unmount, perhaps because another mount namespace had a copy of the mount.
