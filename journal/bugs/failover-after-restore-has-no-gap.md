# A failover just after a restore loses events without a gap

**Found by** the model tester `operator-9`, and repeated by `verify-history`. Partly fixed.

**How it showed.** Under load, a backup was restored. PostgreSQL then failed over to a standby whose state preceded that restore. In one run, 25 sessions from after the backup disappeared from the attendance, 9 got a wrong end, and an erasure from that time was undone. There was no `history_gap` and no alert.

**Cause.** After a restore, only the database has the events since the backup. The outbox cannot refill them, and it reported a gap only for the records that it had deleted itself.

**Fix.** Before it reconciles a new generation, each group's ingester compares the cursor's earlier generations with the outbox's present and deleted records. It writes those in which the database has more to the key `history/discarded`. A database that lacks that position gets a `history_gap` and the alert, as for deleted records. The key is not `history/deleted`, because the next deletion would move the gap's end back by 5 minutes. Earlier builds ignore it. On real processes under load, the reported period covered all 522 lost sessions. Two restores, a failover and a bootstrap with one shard gave no gap.

**Cost.** One pass over the outbox's keys per group and restore, and one more read of the store per term; not measured. The position counts barriers, so a standby that lacks only those from before the restore gets a gap without a loss.

**Open.**

- If the failover precedes the restored store's first use of the primary, nothing knows the primary's position. `restore` could record it, which would still leave a failover before the command. That was not tried.
- After a `bootstrap`, the earlier store's events have other outbox IDs, which the key does not cover. Neither does it cover a shard that the restore has dropped. This is from reading the code.
- The events are still lost, and an erasure among them is undone until the operator repeats it, as after any gap. Writing the database's erasures to the outbox again would need a record that adds no second audit record. That was not tried.

**Tests.** `TestFailoverToStandbyFromBeforeRestoreReportsGap` fails without the fix. `TestFailoverAfterRestoreOfCompleteBackupIsRefilledWithoutGap` excludes a false gap. `TestFailoverBeforeRestoredStoreReachesPrimaryReportsGap` is an expected failure.
