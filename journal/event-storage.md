# Events move into few compressed records, and the store has no hard quota

## Problem

Each roster commit wrote one key to the log and one to the webhook's outbox, and both stayed as they were. A report on the first release measured, with one store member:

- Expiry of 400,000 log keys raised commit p99 from 11 to 275 ms.
- Draining an outbox of 4.8 million keys raised the median to 1.2 s.

Fourteen days are 34 million keys, far beyond 8 GiB. The cause of the latency is in etcd's `treeIndex.Revisions`: a `Range` visits every key of its range to fill `Count`, whatever its limit, and holds the index's read lock meanwhile. Every put needs the write lock.

## Reading a page

| Option | Outcome |
|---|---|
| Narrow time windows that grow while they are empty | Not built. A window's cost still depends on its density, and each reader needs the logic |
| `RangeStream`, canceled after enough keys | Not built. Its chunks skip the count, but with a limit it counts at the end, and without one it sends until the 4 MB flow window is full |
| An interceptor in the embedded server that calls etcd's own `txn.Range` without the count | Built, 20 lines. No caller reads `Count` of a limited range |

Deleted keys stay in the index until the next compaction, one to two minutes later. A pass therefore continues from its last key, and the outbox is read from its start only every 10 s.

## Archive layout

| Option | Keys for 14 days | Why not |
|---|---|---|
| One record per lesson | About 1.75 million | Each compaction, once a minute, reads every key in batches of 1,000 with a commit between them, and each start rebuilds the index. It also needs a lesson's end to be recorded |
| Segments of one hour, ordered by meeting | About 130,000 | A query reads one segment per hour, 1 to 3 MB |
| 16,384 hash buckets per day, one compressed block per meeting and hour | 229,000 | Built. A query reads 14 records of about 7 KB; 300 sessions took 5 ms |

The first two are estimates. Blocks are appended without recompression. With random names a session takes 40 bytes, and 14 days 1,586 MB of database pages. The standard library's DEFLATE was enough, so zstd was not tried. A tutoring pair compresses worse than a class of 20; that was not measured.

The roster commit writes the same keys as before, so a join costs the same and the first release's records need no conversion: they are simply an old log. The format number stays 2. Raising it would have made records unreadable for gateways that are not upgraded yet.

Commit latency during each step is in `docs/deployment.md`: p99 was 8 to 19 ms, with steps of 400 records and pauses of 25 ms. No other step size was tried. With 85 days, 9.6 GB, etcd's compactions alone gave a p99 of 47 ms.

A review repeated the benchmark on three quiet 8-vCPU VMs, and compactions alone missed the 25 ms. A batch of 1,000 archive records is 7 MB, which etcd hashes while it blocks commits. The batch and the pause after it are now a quarter of the defaults, which keeps a pass's pauses equal in total. No other size was tried, and 85 days were not measured again.

| Batch | p99 in ms, on each VM | Maximum |
|---|---|---|
| 1,000 keys | 29.2 and 29.3; 3.4; 34.0 | 151 and 88; 87; 144 |
| **250 keys** | 16.7; 8.3; 16.6 | 33; 53; 38 |

With 1,000 keys on a VM with a load average of 60, p99 was 59 ms during compactions and 173 ms during archiving; that run was stopped.

## Webhook queue

The outbox is moved into records of 500 events with sequence numbers, at 32 bytes per event. The backlog's size is then a subtraction, a confirmation is one put, and a replay moves the cursor back. Keeping delivered events for all 14 days would add 2.1 GB, so they are kept for 3.

An event's ID contained the present generation, and so changed with a restore. The key of its record already ends in a version of the generation that wrote it, so the ID now uses that, also for old records. The log omits joins, which gave one event two indexes; log records now store the index.

## A full store

At its quota, etcd refuses every transaction with a put, including a leader's takeover.

| Option | Outcome |
|---|---|
| Delete the oldest attendance above a threshold | Rejected. It loses confirmed data, and all of it if something else fills the store. The used size falls only two minutes after a deletion, so it would also overshoot |
| Stop recording events above a threshold | Rejected. An acknowledged change would lack its event |
| Turn etcd's quota off, alert on 8 GiB and on the disk, and offer `prune` | Built. Retention bounds the data, and a larger database is slower to copy but works |

A member also clears a stored quota alarm when it starts, so a store that the first release filled recovers with the upgrade.

## A full disk

etcd ends its process on `ENOSPC`, and the startup gate copies the database, so a controller with a full disk could not start again. The members' disks grow together, so all can fill at once.

| Option | Outcome |
|---|---|
| Start without a copy, or delete the own copy first | Rejected. The gate's safety rests on keeping the old directory until the new one is complete |
| Release reserved space while the free space runs low | Rejected. Whatever fills the disk takes that space too |
| Hold the space of one start in a file, and free it only at a start | Built. With three full tmpfs mounts, all members exit, restart and take writes |

It buys one restart. A disk that fills again needs an operator, who has had a critical alert since 1 GiB before the first time. A defragmentation is now skipped if its copy would fill the disk.

## Revocations and restores

Running gateways kept revocations in memory across a restore, but a restarted one did not, and the disaster that needs a restore usually restarts them too. Writing them back from gateways or from the damaged disk would work only sometimes, and silently. A restore now revokes every earlier API token by its `iat` claim. The cost is that the portal needs a new token before it can issue links again.

## Webhook throughput

The documented 4,000 events per second for a receiver of 50 ms was arithmetic. `BenchmarkWebhookInJoinStorm` measured 2,506, because a batch ends with its queue record and each one costs store round trips. With a receiver of 500 ms it measured 313, and the storm's last event came 1,060 s late. A day averages 56, so requests stay sequential.

The real fault was the batch size: each failure halved it, and a success raised it by a sixteenth. The table has modelled minutes for 360,000 events; the new rule's are the slowest of 20 seeds, and the old rule's are from one.

| Receiver, answering in 50 ms | Halve at each failure | Halve from the second in a row, grow by an eighth, retry after 0.1 s |
|---|---|---|
| Fails 10% of requests | 90 | 2.4 |
| Fails 25% | 1,780 | 6.1 |
| Refuses bodies over 10 KB | 27 | 33 |
