# Committed checkpoints verify each copy of the store

## Problem

bbolt has checksums only on its meta pages. A copy was therefore compared with the other members, entry by entry, in about 600 lines. That could not check an offline backup or choose between two copies, and it trusted the database's stored log index ([the bug](bugs/uncompared-entry-stays-damaged.md)). Its check of Raft snapshots ran inside a logger, on the wording of one message. A backup copied the file, with its free pages and history: all 2,400 deleted chat messages of a test were in it after 20 s.

## Options

| Option | Result |
|---|---|
| Checksums on keys and text values | Not built. It finds neither an absent entry nor a wrong index |
| A running hash in each bbolt transaction | Not built. It needs no scan and no quorum, but etcd has no hook around its backend's writes |
| Ask a quorum for a hash at the copy's revision | Not built. It still needs other databases, and two that differ decide nothing |
| Commit a hash every 10 s, and rebuild later revisions from the log | Chosen |

## Design

- Markers, votes and the result are store keys, so the protocol needs no RPC and no state outside one Raft group.
- A copy takes its checkpoint from the log, which has checksums. A built database also records the checkpoint that it was built from, because the log of a member that has just started or received a snapshot has no marker yet.
- A copy is a stream of revisions into a new file. No page, free list or etcd metadata is copied, which also deleted the whitelist of etcd's records. A backup is the same stream without history.
- The hash covers the last minute of history too. With only the current keys, a restarted member would force its watchers to take snapshots.
- etcd neither compacts nor deletes log segments by itself. Both follow a committed checkpoint.
- The sender builds each Raft snapshot, in the HTTP transport that was already replaced for its timeout.
- A running member stops only if a quorum without it has committed another hash, or if it cannot read the protocol's own keys. Stopping at any mismatch would end a store of three with one member down.
- The interval is 10 s and not the compaction's minute, because a start applies the log since the checkpoint again.

## What failed

The first version read a running member through etcd's `ConcurrentReadTx`, after a commit. Intact members then computed different hashes, and once a majority agreed on a wrong one, so that an intact disk counted as lost. That transaction merges the file with a cached copy of the write buffer, which can outlive the commit, so a revision appears twice. `Backend.Snapshot` is a plain bbolt transaction, and the mismatches ended with it.

## Cost

`BenchmarkRestart`: real processes, three members on four cores of a 32-vCPU AMD EPYC VM whose load average was 30 to 95. The store has 500,000 keys of 400 bytes, and takes 100 commits of 50 keys a second for 25 s, which spans two or three checkpoints. The versions ran alternately.

| | 1bae2d4 | Checkpoints |
|---|---|---|
| Commit p50, ms | 2.9, 4.0, 2.7 | 3.7, 3.5, 3.8 |
| Commit p99, ms | 29.3, 13.0, 8.3 | 14.9, 14.0, 12.1 |
| Slowest commit, ms | 65, 200, 81 | 57, 175, 60 |
| Restart of one member, s | 8.0, 6.0, 3.4 | 4.4, 6.0, 4.3 |
| Restart of all, s | 9.2, 8.8, 7.1 | 7.3, 6.5, 8.1 |

Every pair of ranges overlaps. An idle machine and a store near the quota are not measured.

## Limits

- A client's read of a corrupt key or text value is wrong until the next checkpoint stops that member.
- A replay must depend on the keys alone, so clients use no etcd leases or alarms.
- The log on a member's disk keeps deleted chat until its segment of 64 MB is deleted.

## Recorded runs of BenchmarkRestart

| With 500,000 keys of 400 bytes and 5,000 writes/s | Range of three runs |
|---|---|
| Commit latency, p50 and p99 | 3.5 to 3.8 ms, 12 to 15 ms |
| Restart of one member, and of all | 4.3 to 6.0 s, 6.5 to 8.1 s |
| Upgrade from format 2 | 24 to 28 s |

These are real processes: three members that share four cores of a busy 32-vCPU AMD EPYC VM, from `go test ./internal/store/recovery -run '^$' -bench Restart -benchtime 1x`.
