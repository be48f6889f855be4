# Writes share etcd transactions, and a failed write ends the leader's term

## Problem

A storm needs 10,000 durable joins per second, and a dead forwarder needs hundreds of assignments rewritten at once. etcd spends most of its CPU per Raft proposal, not per key.

## Group commit

`go test ./internal/store -bench Commit -benchtime 100000x`: one member in process, 512 writers, each put guarded by an owner epoch. 32-vCPU AMD EPYC VM at a load average near 70, so only CPU time is meaningful. Three alternating runs.

| Design | CPU per write | Wall time per write |
|---|---|---|
| One transaction per write | 146, 165, 178 µs | 86, 45, 41 µs |
| Nested transactions in groups 5 ms apart | 57, 68, 69 µs | 65, 41, 44 µs |

Grouping costs 40% of the CPU with one member and no replication traffic. Wall time did not improve on the loaded machine.

Two properties of etcd, read in `etcdserver/txn/txn.go` and `v3rpc/key.go`, shaped the committer:

- All nested guards are evaluated before any write. Two transactions of one meeting in the same group would both pass a version guard. Each transaction therefore has a conflict key, and equal keys go into successive groups.
- A nested transaction's operation limit is the configured one minus the size of its parent, so the member's limit is the sum of both.

All writes of a group share one revision. That is harmless for epochs, which are compared per meeting, but incarnations must be unique. Registrations are therefore not grouped.

## One guard per group

At 10,000 joins per second on separate machines, etcd's one apply goroutine was 85% busy, and 38% of that was three comparisons per commit. Nearly all of them succeed.

A transaction now names a version at which its guards held. Every write that can falsify another's guards also writes one barrier key: a new leader, a change of owner, a roster load and the retry of a timed-out commit. A group compares only the barrier and the generation. If that fails, it is sent again with all its guards, so the outcome is always the one that the guards give. The simulation's model of the store therefore did not change, and does not cover the barrier; the tests of `store`, `rosterstore` and `globalcontroller` do, on real etcd.

A meeting's deletion does not raise the barrier, because thousands of meetings end just when others start. It relies on the owner, which commits nothing once it has asked for the deletion.

A model that had not written the code reviewed the argument, and found three defects:

| Defect | Fix |
|---|---|
| A deposed leader reports the deletion of a meeting that it does not know. The owner then started the meeting again, and a delayed deletion did not fence it | The owner stops only when a guarded read fails |
| An older binary changes owners without the barrier | A new record format, which it refuses |
| etcd's client can repeat a timed-out transaction, which is no longer idempotent | The setting that prevents this has a test |

`BenchmarkDurableJoins` with 15 gateways, on a 32-vCPU AMD EPYC VM with AVX-512, shared with other work. One run each; p99 varies by a factor of two between like runs. Each row adds to the one above.

| Change | vCPUs | Apply goroutine | Cores of the three controllers | p50, p99 |
|---|---|---|---|---|
| Before | 18 | 55% to 61% | 4.1 | 146, 768 ms |
| Barrier | 18 | 39% to 40% | 3.9 | 38, 173 ms |
| Groups 10 ms apart instead of 5 | 18 | 36% to 40% | 3.7 | 35, 190 ms |
| Deferred deltas, and two more vCPUs | 20 | 36% to 38% | 4.2 | 20, 72 ms |
| gRPC without `net/http`, fixed windows | 20 | 39% to 41% | 4.1; the leader 12% less | 15, 90 ms |
| Resident heap of 128 MB in huge pages (two runs) | 20 | 35% to 39% | 3.7 | 14, 47 ms; 16, 71 ms |
| 64 MB instead (chosen, for a faster start) | 20 | 37% to 39% | 3.6 | 21, 106 ms |

Each of these was tried alone on the last row, and not kept:

| Experiment | Apply goroutine | p50, p99 | Why not |
|---|---|---|---|
| Backend batches of 1 s instead of 100 ms | 35% to 41% | 17, 84 ms | No gain |
| Groups 25 ms apart | 33% to 34% | 23, 63 ms | Adds 7.5 ms to the mean commit |
| No write of the member count key | 24% to 28% | | An upper bound only: that key is the roster version, and placement follows it |

Writes are now 58% of the apply goroutine, and almost half of that is lookups in etcd's key index. The next idea is one key per commit: keep the newest few records in the member count key, and move them out in pages.

## Timed-out writes of the leader

A timed-out write may still commit. Resolving each one needs a guarded follow-up write and a rollback of the placement model. The leader instead ends its term on any failed write and starts another: writing the leader key invalidates everything in flight, and the model is rebuilt from the mirror that every replica keeps. Rebuilding took 85 ms in the simulated school day. The price is that a store stall above 5 s also resets the gateways' streams.

## Surprises

- An etcd server that stops by itself closes its database but keeps serving gRPC, and its `Status` handler then panics. The client's leader probe crashed the first three-member test that way. An interceptor now refuses requests once the server is stopping.
- gRPC ignores `tls.Config.ServerName` in favor of the authority. The store's tests ran without TLS and missed it; the first gateway could not connect.
