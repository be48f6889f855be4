# A failover just after a restore loses events without a gap

**Found by** the model tester `operator-9`, and repeated by `verify-history`. Open.

**How it shows.** Under load, a backup was restored. PostgreSQL then failed over to a standby whose state preceded that restore. In one run, 25 sessions from after the backup disappeared from the attendance, 9 got a wrong end, and an erasure from that time was undone. There was no `history_gap` and no alert.

**Cause.** After a restore, only the database has the events since the backup. The outbox cannot refill them, and it reports a gap only for the records that it has deleted itself.

Once the primary is gone, no copy of those events exists, so only the missing report could be fixed then.

**Not tried.** The reconciliation could add the cursor's earlier generations to the outbox's deleted position. The store does not keep the revision of its backup, so that would also report a gap for records that the outbox still has. `backup` also compares that position with the SQLite file.

**Test.** `TestFailoverToStandbyFromBeforeRestoreReportsGap` is an expected failure.
