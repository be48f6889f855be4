# page-id-selects-stale-page

**Found by** a model developer, with the bit flip test.

**How it showed.** A database with a changed page ID passed verification although it lacked revisions, so `backup --data-directory` could save it.

**Cause.** The ID selected a free page or a descendant, which is well-formed. On Linux etcd stores no free list.

**Fix.** `verifyRevisions` requires consecutive revisions after the compaction revision. The offline backup now also checks the last revision against the log, as a start does. uncompared-entry-stays-damaged.md has what neither finds.

**Cost.** The offline backup writes one temporary copy, and may build etcd's key index. That time is not measured.

**Test.** `TestPageIDThatSkipsRevisionsIsDetected`, `TestAbsentWriteOfTransactionIsDetected`, `TestOfflineBackupDetectsAbsentLastRevisions`, and against false alarms `TestIntactDatabaseIsAcceptedDuringAndAfterCompactions`.
