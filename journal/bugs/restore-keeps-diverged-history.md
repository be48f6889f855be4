# A restore kept the history of another generation with the same number

**Found by** the model tester `operator-8`.

**How it showed.** On an empty host, an old backup was restored, and then the newest one. The second restore succeeded, kept the first one's database, and lacked every session since the old backup, without a gap.

**Cause.** The first restore repeated generation 2, with higher revisions. Positions have only numbers, so its database seemed to contain the backup's.

**Fix.** A cursor keeps the random ID of each generation. Databases with different IDs for one number each have events that the other lacks, which `restore` refuses.

**Cost.** About 30 bytes per restore in each cursor. Generations from before this fix have no ID.

**Test.** `TestRestoreRefusesDatabaseOfAnotherGenerationWithTheSameNumber`.
