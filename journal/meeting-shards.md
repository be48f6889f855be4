# Meetings are divided among several etcd groups

## Problem

One etcd group committed 12,000 to 16,000 changes per second on six vCPUs, and a closure day needs about three times that. Its loss also stopped every join and mute.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Does the global group keep meetings? | As shard 0 of N, or only while it is alone | Only while alone. Otherwise its outage would stop 1/N of the running meetings. The price is one more group, and a first addition that pauses all meetings |
| Mapping | A stored partition table, or a function of the shard count | A function. The layout is then one number that only grows, and needs no publishing step: a group refuses a write that was routed by a lower count, and returns the new records. A gateway learns of a shard without the global group |
| Moving meetings | Write their keys to a running group; clone one shard and delete half; build a new database from all sources | The last. Epochs and roster versions are etcd revisions, so rewriting keys would change them. Cloning gives three shards a half and two quarters. The built database keeps each key's revision, so owners continue without a reload, and a commit with an unknown outcome is resolved on the new shard |
| Who completes an addition? | The command, or the cluster | The command makes one write. The leader freezes the sources, each new member builds the same pending restore, and the leader deletes the moved keys. The command first checks that all groups answer. [A cancellation](bugs/failed-addition-freezes-meetings.md) was added later |
| A failed write of the leader | Reload the shard, or repeat the pending writes | Repeat them after a new fence. They are idempotent, nobody has seen their results, and a reload would have to undo placement decisions |
| Unsaved events of moved meetings | Move them, or leave them | They stay in the source's outbox. The new shard's first cursor commits only after the sources' cursors have passed the freeze, which the same SQL transaction checks |
| Restore of one shard | Alone, or with all | With all, because only the global group's restore fences forwarders. Each group has its own file, so a surviving one loses nothing |

Three assumptions of one revision sequence had to go:

- A forwarder ordered reserves by the assignment's epoch. They now carry the leader epoch and a sequence number.
- A gateway compared a new owner epoch with the highest one that it had removed. Every new meeting of a shard with lower revisions would have loaded its roster and raised the barrier. It now keeps one per partition.
- A guard per transaction cannot check the shard count: the barrier lets a group omit its guards, and a version from the new shard can exceed the old one's barrier. The whole group compares the count.

## Fault tests

| Test | Result |
|---|---|
| `go test ./internal/failover/failovertest -run BetweenShards -seed-count 300` | No violation in 11,131 faults |
| The same with 40 seeds, without the shard's guard of the leader's writes; with a fence that accepts a lower epoch; without the comparison of the shard count | 12, 10 and 40 seeds fail |
| `go test ./internal/gateway -run ThroughCrashes -shards.count 4`, seeds 2 to 13: the command and two thirds of all store members are killed at a random time of each addition | All 48 additions complete, and the attendance has each session once |
| `shard-faults.yaml` on four shared vCPUs | No violation, eviction or refusal in 4,572 sessions. The additions took 1.5 s, and 2.4 and 3.3 s with their faults. The run is invalid for its generator's delay |

## Throughput

`BenchmarkShards`: real processes on one 32-vCPU AMD EPYC VM, five vCPUs for the three members of each shard, three alternating runs of 7 s. The host withheld 4 to 250 vCPU-seconds per minute, and more in the runs with merging.

The leader of a group **merges** the commit groups that arrive within 3 ms, if the barrier replaces all their guards. etcd evaluates all guards of a transaction before its writes, so other groups cannot be merged.

| | Without merging | With merging |
|---|---|---|
| One shard, 15 committers, commits/s | 20,000, 28,100, 31,200 | 32,200, 35,500, 40,200 |
| Four shards | 58,900, 68,100, 80,800 | 43,600, 53,000, 63,300 |
| Four shards at 30,000/s: cores per shard, and of the global group | 2.9 to 3.0, 1.8 to 1.9 | 2.1 to 2.4, 1.0 to 1.1 |
| Its p99 | 42, 44, 54 ms | 46, 150, 287 ms |
| With 180 committers: cores per shard, p50 | 3.2 to 3.4; 77, 96, 119 ms | 2.3 to 2.9; 21, 59, 129 ms |

The four shards used only half of their CPUs. They shared one disk and one host, and the benchmark's common pool of workers collected at the slowest shard; each shard now has its own.

**Question for separate machines:** do four shards commit 3.4 times as much as one when each member has its own CPUs and disk, and does merging gain there?

Each store member had an AMD EPYC VM with two vCPUs, and two VMs with eight ran 16 committers. User-space tunnels with a round trip of at least 2 ms connected them, on the same CPUs. The VMs' speeds can differ by a factor of 2. Three alternating runs of 10 s, each on a new store:

| Commits/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One shard | 17,100 | 19,200 | 11,800 |
| Four shards | 80,300 | 72,000 | 77,400 |
| Four shards without merging | 68,300 | 69,700 | 68,600 |

The worst pairing is 3.7 times, and merging gains 3% to 18%. No commit failed.

A first attempt kept four clusters running on those VMs and reused their stores. One shard then committed 5,200 to 18,200 per second and four 40,500 to 76,900, with failed commits in half of the runs. Its ratios, 3.2 to 10.9, say nothing, because the clusters shared the VMs.

## Joins beside changes

`go test ./internal/gateway -run '^$' -bench DurableJoins -benchtime 1x -joins.gateways 2 -joins.forwarders 20 -joins.changes 20000 -joins.shards 3 -joins.duration 12s` sends 10,000 joins and 20,000 changes per second, without the clients' TLS and WebSockets. All processes shared one 32-vCPU AMD EPYC VM, in alternating runs. Placement refused the classes with the default of three forwarders per zone.

| | No shard | Three shards |
|---|---|---|
| Joins, p50 | 96, 67, 538 ms | 184, 33, 41 ms |
| Joins, p99 | 520, 532, 2,057 ms | 947, 365, 662 ms |
| Refused or unanswered changes of 240,000 | 0, 0, 72,594 | 147, 0, 391 |
| vCPU-seconds that the host withheld in about 25 s | 3, 39, 191 | 110, 34, unknown |

**The target of 100 ms is missed.** The servers used 19 to 21 cores beside the generator, half of them in gateways. The store alone took this rate at a p99 of 42 to 54 ms in four of the six runs above, so the shared CPUs are the likely limit. Next: the same load with gateways on separate machines, and a shorter interval between a gateway's groups, now that the leader merges them.

Later, on an idle VM, with stacks grown once and the watches' fixes, one run had a p50 of 18 ms and a p99 of 122 ms, and its changes 92 ms without a failure. With one gateway per zone and two shards, the p99 was 172 ms. **Both runs carried only 8,500 to 8,800 joins per second**: placement refused the rest, because a forwarder with one loop now takes about 2,450 such members. The benchmark needs `-joins.forwarders 28`. The slowest second of the first run was the one in which most meetings start, at 168 ms.

## Start of a term

Every replica now decodes and sorts assignments as they arrive, and a term sizes its maps once. `BenchmarkTermStart`, with 115,000 meetings on four overloaded vCPUs, fell from 1.47, 1.57 and 1.74 s to 0.74, 0.76 and 0.83 s in alternating runs. In a profile, decoding had been 31% of the time, sorting 7%, and the growth of all maps 13%.

The rest builds the placement model. Restoring meetings on demand was not built: in a storm, requests reach every partition at once, and new meetings would be placed on a partial model. [It was built later](term-start.md).

## Open

- `closure-day-twentieth.yaml` with three shards fails on one 32-vCPU VM [as it does without](roster-churn.md): the generator is 32 s late at p99, so the run is invalid. 45,008 of 72,033 sessions are admitted and 566 evicted. The checker reports 225,717 violations. [Two smaller reproductions](overload-violations.md#the-closure-day-on-three-shards) have only missed deadlines. With `media_mode: none` and seed 977, it admits all 72,033 with no violation or eviction, and joins take 1,851 ms at p99. That run is invalid too, with a generator that is 22 ms late.

## Independent fault test

A separate client recorded joins, hands, private chat, votes, room moves, schedules, revocations and webhook deliveries of 8 to 22 meetings, and compared them with the API's answers. It ran on real processes in one network namespace. Additions with crashes and partitions, outages of a group, stale, empty and exchanged disks, concurrent `cluster apply`, an upgrade from 1bae2d4 and four kinds of restore lost no acknowledged write. Four sequences failed:

| Sequence | Effect | Fix |
|---|---|---|
| Restore a backup with fewer shards while gateways run | They kept their higher count, and no lesson took a request | The count belongs to a generation. Restarting the gateways would have revoked all meeting tokens |
| Replace all members of a shard, then add another | The command used the first members' addresses, and timed out | It follows the topology |
| The same, with the earlier file on the new members | They refused to copy after the freeze, so the moving meetings waited indefinitely | They compare only their own entry |
| Declare a partitioned zone lost, then end the partition | Its nodes kept their leases, because its controllers never learn of the removal | A node ends its incarnation when the topology omits its zone |

## Recorded runs of BenchmarkShards

One shard commits 11,800 to 19,200 roster changes per second, and four 72,000 to 80,300. These are three alternating runs of 10 s at saturation, on new stores, with each member on its own two-vCPU AMD EPYC VM: `go test ./internal/roster/rosterstore -run '^$' -bench Shards -benchtime 1x -shards.config galemeet.yaml`.

## The benchmark's own garbage collections

One process stands for all 180,000 clients of `BenchmarkDurableJoins`, and its collections were the tail. It now reserves its heap, as the load generator does. The command above with `-joins.forwarders 28`, on an idle 32-vCPU AMD EPYC VM, one run per row, each with 10,000 joins and 20,000 changes per second and no refusal:

| | Joins, p50 | Joins, p99 | Changes, p99 |
|---|---|---|---|
| Before | 19 ms | 138 ms | 98 ms |
| **A reserved heap in the benchmark** | 19 ms | 67 ms | 56 ms |
| That, and groups 4 ms apart instead of 10 | 17 ms | 87 ms | 68 ms |
| That heap, and minimum heaps of 256 MB in gateways and store | 18 ms | 47 ms | 41 ms |
| Those heaps, and 8 processors per node instead of 4 | 18 ms | 49 ms | 41 ms |
| Those heaps, and database commits after 500 writes instead of 3,000 | 18 ms | 51 ms | 43 ms |
| Those heaps, and groups 20 ms apart | 23 ms | 54 ms | 50 ms |

The servers did not change: the larger heaps would keep 200 MB more resident in each node of a small installation. **This corrects a measurement, and is no gain.** The slowest second is the first, in which most meetings start.

## Power losses and replaced disks

`shard-power-loss.yaml` drops the unsynchronized writes of a shard's leader, of a whole shard, of all groups, of all groups during an addition, and of all nodes. Members of each shard return with stale or empty disks. During an addition, the global leader and one source's leader return with stale disks, and another source's with an empty one. `shard-faults.yaml` empties the global leader's disk during an addition.

| Real processes | Sessions | Result |
|---|---|---|
| Four shared vCPUs | 3,019 | Invalid, and fails: 64 late rosters, 2 freezes, 1.3% admitted late. No lost write or eviction |
| The same with 30% of the rosters and half of the classes | 967 | Passes |
| Eight vCPUs of an idle VM | 3,019 | No violation, refusal or eviction. Invalid: the generator was 13 ms late at p99 |

In the first run, the store needed 13 s to start. A client opens a new connection after each `unavailable`, so 1,300 members made 1,100 TLS handshakes per second on the store's CPUs.
