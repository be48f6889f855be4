# A replaced site that started again corrupted the history

**Found by** the model tester `operator-9`.

**How it showed.** A site lost power, and its backup was restored elsewhere beside the same PostgreSQL database. The old site then started again. The new one's members ended as `unknown`, sessions appeared twice, and acknowledged leaves were lost. And a rehearsal whose `restore` could not read the database took it from the running original, with the same effect.

**Cause.** Only a store's first attachment checked for another store. The old ingester took the higher generation for a [repeated number](second-restore-drops-attendance.md), reset the cursor, and corrected the open sessions from its own rosters.

**Fix.** Every verification of the attachment fails if the store's present generation, by its ID, has written to the database, and a higher one has since. That stops the ingester, the webhook, the finisher and all reads. The outbox keeps its records. If the successor was only a rehearsal, a backup and a restore raise the original's generation, and its events are then inserted. A generation's first use of PostgreSQL also waits until no other store has a heartbeat.

**Rejected, by reading.** Refusing only while the successor has a heartbeat: the old site could start during the new one's restart.

**Cost.** One query and one read of the store per verification, at most once a second for each connection pool. After a restore, PostgreSQL is used only 3 s after the last heartbeat.

**Test.** `TestReplacedStoreThatReturnsChangesNothingUntilItsOwnRestore`, `TestRestoredCopyOfRunningStoreCannotUseItsDatabase`.
