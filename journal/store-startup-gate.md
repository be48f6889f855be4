# The store's startup gate copies state instead of replacing members

## Problem

etcd compares a candidate's log only with the voter's own, and a rolled-back directory is internally consistent. `TestStaleDiskLosesAcknowledgedWritesWithoutRecovery` reproduces the result on real processes: one member lags, a second gets its old disk back, the third is down, and 100 of 100 acknowledged writes are gone. No local check can detect this, so every start is untrusted.

## Options

| Option | Outcome |
|---|---|
| Remove the member, add a learner, promote it; with no quorum, start the majority with the highest logs | The starting design. Not built. It passes through a two-voter configuration at every restart, where a second crash needs its own recovery. etcd's `mayAddMember` refuses until peers have been connected for 5 s. And "start the highest majority" needs agreement: if the highest member is running without a quorum and the two others each start themselves, a stale one and a lagging one can elect each other |
| Copy a log that is high enough before starting Raft, and keep the member ID | Built. Each member's start is safe by itself, so nothing is coordinated and the voters never change. A crash during a copy leaves a staging directory that the next start deletes |

Both options transfer the whole database at every start.

## Why the copy is high enough

- With a leader, the source commits a write first. A linearizable read is not enough. With five members, a paused candidate may hold the lost vote; only an entry that it lacks makes the other three refuse it. The write also puts the copy beyond the leader's match index for this member, so etcd does not panic on a commit index beyond the log.
- With no leader, the highest of 3 of 3 or 4 of 5 logs holds every committed entry despite one bad disk. The member starts one term above all reports, with its vote cast for itself.
- With one of five missing, that one may be a paused leader that still counts the lost acknowledgement, and completes a quorum with one running follower later. The gate first moves the running members to a higher term.

A restore reuses the rule. It gives one member the term `generation << 32`, so every other member finds that log highest and copies it.

## What failed

- The first test run hung for ten minutes, and the gate was not the cause: gRPC overwrites `tls.Config.ServerName` with the dial authority, so no TLS client could reach the store.
- Emulated delay for Raft traffic was to use etcd's `SetMemberLocalAddr` so that a proxy could tell peers apart. `InferLocalAddr` skips loopback addresses. The proxy applies the longest peer delay instead, and partitions use etcd's `CutPeer`.

## Figures

Real processes on a 32-vCPU AMD EPYC VM shared with other work, with a database of a few kilobytes, one run each, including the bootstrap: three restarts of one member with an empty, a stale and a corrupt disk took 1.5 s in all, and two crashes of all members 2.9 s.

The crashes are SIGKILL, which keeps the page cache. The full disk is `RLIMIT_FSIZE`.

## Bootstrap is a command

`--bootstrap` in a unit file stays there. With every disk empty or unmounted, the members then created an empty store in place of the old one.

| Option | Outcome |
|---|---|
| Refuse the flag if the directory has a store | A restart before the operator has removed the flag would be an outage |
| A marker file beside the cluster file | That directory is read-only under the unit's `ProtectSystem` |
| Ask the zone controllers whether they know a generation | They have no disk, so after a power loss they know none |
| Accept the flag only shortly after `init` | It leaves the fault for that time |
| `galemeet bootstrap` grants a permission that lives 30 s in memory | Built. The flag is ignored, so old unit files still start |

The package is now `internal/store/recovery`, and [checkpoints](store-checkpoints.md) verify its copies.
