# Erasures and retentions were undone

**Found by** the model testers `history`, `restore` and `design`.

**How it showed.** An erased participant returned with a leave just after the command, with a standby's failover, with `history attach`, and with the restore of a format 2 backup. A rejoin brought back the quality summary. A failover also reverted the retention.

**Cause.** The commands wrote SQL directly, and the outbox had only their audit records.

**Fix.** The insertion of the record applies it. An erasure stores a tombstone with its time and deletes the earlier rows; every later insertion omits what a tombstone covers. The webhook's queue has no index by participant, so the ingester scans it in steps afterwards. The command takes the time from three clocks, and also deletes the stored rows whatever their times. The newest retention in the audit log applies, because a scan inserts them in any order. An erasure also truncates SQLite's write-ahead log, which kept the name.

**Rejected.** On paper: tombstones by version, which shards do not share; the audit record as the tombstone, which `prune` deletes.

**Cost.** One table, which keeps erased IDs for ever, and one query per batch.

**Test.** `TestInsertedErasureCoversEarlierEventsInAnyOrder`, `TestNewestRetentionAppliesInAnyOrder`, `TestReplayRepeatsErasureAndRetention`, `TestQualityFollowsErasureAndRetention`.
