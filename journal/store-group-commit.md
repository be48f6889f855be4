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

## Timed-out writes of the leader

A timed-out write may still commit. Resolving each one needs a guarded follow-up write and a rollback of the placement model. The leader instead ends its term on any failed write and starts another: writing the leader key invalidates everything in flight, and the model is rebuilt from the mirror that every replica keeps. Rebuilding took 85 ms in the simulated school day. The price is that a store stall above 5 s also resets the gateways' streams.

## Surprises

- An etcd server that stops by itself closes its database but keeps serving gRPC, and its `Status` handler then panics. The client's leader probe crashed the first three-member test that way. An interceptor now refuses requests once the server is stopping.
- gRPC ignores `tls.Config.ServerName` in favor of the authority. The store's tests ran without TLS and missed it; the first gateway could not connect.
