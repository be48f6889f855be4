# Changing the cluster while it runs

## Problem

Every node read the voters and lease durations from its own file. Moving a global controller took a restore, and froze all video for 66 s. While files differed, zone controllers refused the leader: a killed forwarder froze its class for 30 s, and `/readyz` passed.

## Leases

| Option | Outcome |
|---|---|
| Treat a moved controller as a restart of its index | Not built. If the old process still runs, {B, old C} holds a lease while {A, new C} confirms its fence |
| Holders need a quorum of both voter sets, as in Raft's joint consensus | Not built. Each of hundreds of holders must learn the change before the voters refuse it, and safety depends on each holder's file |
| **Each grant carries its voter's version, and only equal versions form a quorum. Fences need a quorum of both sets** | Chosen. A forwarder needs the topology only to find its voters |

A zone controller counts only zone grants of its own version. One fence on the zone lease therefore ends a version everywhere, also in an overflow zone that is stopped or cut off. A separate end per zone would have needed two answers from every zone.

Three errors were found on paper:

- Both quorums must confirm in the same round. Otherwise a voter confirms for the new set, restarts, recovers from peers of the old set, and takes the new version from a deposed leader's view without the fence.
- A voter that learns a newer version from a peer must start its recovery again.
- Lost voters may shorten only the end of a version, which then waits a whole zone lease. Their last grants can still be valid, so they confirm no other fence.

The exhaustive test found no violation in 12 cases of 21,000 to 749,000 states, with restarts in both zones. Without the previous voters' quorum it finds one within five steps. It takes the two confirmation rounds as one instant, which the older test justifies; with six voters, grants last one step. Both abstractions were needed for its size.

DNS names are resolved when a file is applied. Following a record at run time is the first option above.

## Store members

The start of a member rebuilds its database, and used to derive the members from the file. etcd's own bucket has no checksum and no history, so the members are now part of each checkpoint, and the log's changes apply on top. etcd ignores a change that it already has, provided that the removed IDs are kept too.

| Finding | Fix |
|---|---|
| etcd's `StrictReconfigCheck` refuses a learner while one of three members is down | It is off. The leader requires an answer from every member of the target |
| A removed member serves for another second, in which `Status` panics: 2 of 12 runs of the lost-zone test | `stopGuard` refuses requests from the removal on |
| A file that moves all three controllers names none that runs | The command and the new members ask the zone controllers |
| After a crash of all members, the file of either side lacks some voters | Each member records the others' addresses in its data directory |

Without a leader, a start counts the voters of the highest log. Between the commit and the application of a change, the previous voters can still commit. A total crash in those milliseconds, with four voters, one of them absent and another on a stale disk, could lose a write, so [a start now needs all four](bugs/crash-during-member-change.md).

The provisioner's commands stay in the file. Gateways can write to the store, and would otherwise choose what a global controller executes.

## Results

Real processes on four cores of a 32-vCPU AMD EPYC VM that other work shared. A forwarder is killed within each change.

| Scenario | Sessions | Violations | Fault freeze, p50 and longest | Outcome |
|---|---|---|---|---|
| `lost-zone.yaml`, seed 77, scale 0.13 | 181 | 0 | 0.89 s and 1.3 s, with the zone's loss | Valid, passes |
| `cluster-changes.yaml`, seed 41, scale 0.25 | 580 | 0 | 0.64 s and 1.6 s | Invalid: the generator was 459 ms late at p99. 38% smooth |
| The same, seed 77, scale 0.13 | 308 | 0 | 0.66 s and 0.82 s | Invalid: 133 ms late. 87% smooth, against a bound of 97% |

In the last run, a change of voters or durations took 6 to 8 s, moving the leader 2.4 s, and adding two members 3.3 s. The first six fences expired 74 to 111 ms after their decision. No valid run has yet shown that a change freezes nothing by itself; that needs an idle machine.

A wrong guess: zone controllers were first made to follow the global controllers like every other node. Those refuse their certificate, so they repeated six handshakes a second. They get the topology with the leader's views.

## On an idle machine

Real processes on an idle 32-vCPU AMD EPYC VM, at full scale with the scenarios' seeds. All three runs are valid, pass, and have no violation.

| Scenario | Sessions | Smooth | Fault freeze p50, p99, longest |
|---|---|---|---|
| `cluster-changes.yaml` | 2,152 | 99.7% | 515, 642, 843 ms |
| `lost-zone.yaml` | 1,080 | 100% | 977, 1,338, 1,425 ms |
| `rack-loss.yaml` | 1,063 | 100% | 0, 449, 482 ms |

The controllers of a zone that was declared lost while it only was unreachable stayed ready, because no leader calls them again. Without a leader's stream, a controller now asks the others for their topology every 5 s.

## Random faults at b482a407

The model tester `shards` wrote a script that adds shards and changes the topology amid kills, pauses, partitions and replaced disks, and checks every acknowledgement afterwards. Three new seeds ran at once for 120 s, as real processes without media on four busy cores.

| Seed | Changes | Faults | Acknowledgements | Violations | Unexpected exits |
|---|---|---|---|---|---|
| 91001 | 9 | 11 | 4,783 | 0 | 0 |
| 91002 | 8 | 13 | 5,129 | 0 | 0 |
| 91003 | 10 | 7 | 3,960 | 0 | 0 |

Of the 12 scripts of the control plane's earlier bugs, 11 passed at a15bf994. That of [ready-before-shards-are-loaded](bugs/ready-before-shards-are-loaded.md) reached its timeout of 235 s beside other tests, without a result. It passed at b482a407 with less load.

`--lost` still trusts the operator. The command and the leader both probe the named controllers. A zone that is cut off from both sends them nothing, as a stopped one does, and in an even split it must keep its media going. So no check can tell the two apart, and no change was tried.
