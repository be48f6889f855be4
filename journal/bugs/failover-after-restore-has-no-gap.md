# A failover just after a restore loses events without a gap

**Found by** the model tester `operator-9`, and repeated by `verify-history`. Partly fixed.

**How it showed.** Under load, a backup was restored. PostgreSQL then failed over to a standby whose state preceded that restore. In one run, 25 sessions from after the backup disappeared from the attendance, 9 got a wrong end, and an erasure from that time was undone. There was no `history_gap` and no alert.

**Cause.** After a restore, only the database has the events since the backup. The outbox cannot refill them, and it reported a gap only for the records that it had deleted itself.

**Fix.** Before it reconciles a new generation, each group's ingester compares the cursor's earlier generations with the outbox's present and deleted records. It writes those in which the database has more to the key `history/discarded`. A database that lacks that position gets a `history_gap` and the alert, as for deleted records. The key is not `history/deleted`, because the next deletion would move the gap's end back by 5 minutes. Earlier builds ignore it. On real processes under load, the reported period covered all 522 lost sessions. Two restores, a failover and a bootstrap with one shard gave no gap.

**Cost.** One pass over the outbox's keys per group and restore, and one more read of the store per term; not measured. The position counts barriers, so a standby that lacks only those from before the restore gets a gap without a loss.

**Second fix.** That left three cases without a gap: a failover before the first use of the primary, a `bootstrap`, and a shard that the restore has dropped. It also left the erasures undone.

- `restore`, `bootstrap` and the first global ingester of a generation write the positions of all the database's cursors to `history/inherited`. Each group adds its own to `history/discarded`. The global group compares the others with the database, and keeps a reported position in its cursor, so each gap is reported once.
- They also copy the erasures of the database's last 10 minutes to the outbox. A copy has the original's version and index, so it adds no second audit record. Older erasures are only missing from a standby beyond the documented lag of 5 minutes.

On real processes under load, the standby was promoted between `restore` and the start of the store, in one run per build. The earlier build listed 4 erased sessions and no gap. This one listed none, and its gap covered the joins of all 120 lost sessions.

**Cost of the second fix.** Three more queries per `restore` or `bootstrap`, one more store read per term, and one more query per batch with an erasure, which skips those that are applied; not measured. The store has the erased participants' IDs for 5 more minutes.

**Open.** If the failover precedes the command, or the command cannot read the primary, neither the backup nor the database has a trace of the lost events. The command logs a warning in the second case. The model tester `operator-10` saw the first once, with a bootstrap 2 s after a failover. The model tester `verify-history` repeated it on an idle cluster, where only the barrier of each minute detects a failover. The loss of the store 0, 2 or 20 s after the promotion lost 10 sessions and an erasure. After 70 s, or after one read of the history, it lost nothing. Only the replaced store could have one, and a restore must work without it. Its outbox cannot replace the primary's position either: it is always ahead of that, so each restore of a busy cluster would report a gap and block the teachers' downloads.

**Tests.** `TestFailoverToStandbyFromBeforeRestoreReportsGap`, `TestFailoverToStandbyFromBeforeNewGenerationKeepsErasureAndReportsGap`, `TestFailoverThatLosesEventsOfDroppedShardReportsGap` and `TestBootstrapAndRestoreStoreTheDatabasePositionAndRecentErasures` fail without their fix. `TestFailoverAfterRestoreOfCompleteBackupIsRefilledWithoutGap` excludes a false gap. `TestFailoverBeforeRestoredStoreReachesPrimaryReportsGap`, whose restore reads no database, is an expected failure.
