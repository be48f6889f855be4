# A replaced site that started again corrupted the history

**Found by** the model tester `operator-9`.

**How it showed.** A site lost power, and its backup was restored elsewhere beside the same PostgreSQL database. The old site then started again. The new one's members ended as `unknown`, sessions appeared twice, and acknowledged leaves were lost.

**Cause.** Only a store's first attachment checked for another store. The old ingester took the higher generation for a [repeated number](second-restore-drops-attendance.md), reset the cursor, and corrected the open sessions from its own rosters.

**Fix.** Every verification of the attachment fails if the store's present generation, by its ID, has written to the database, and a higher one has since. That stops the ingester, the webhook, the finisher and all reads. The outbox keeps its records. If the successor was only a rehearsal, a backup and a restore raise the original's generation, and its events are then inserted.

**Rejected, by reading.** Refusing only while the successor has a heartbeat: the old site could start during the new one's restart.

**Cost.** One query per verification, at most once a second for each connection pool. After a first restore, also one read of the store.

**Test.** `TestReplacedStoreThatReturnsChangesNothingUntilItsOwnRestore`.
