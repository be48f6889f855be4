# A bootstrap beside surviving parts repeated generation 1

**Found by** the model testers `restore` and `design`.

**How it showed.** After the loss of every controller's disk without a backup, up to 59 of 60 audit records were dropped as duplicates, a running gateway ignored revocations, and running zone controllers refused joins.

**Cause.** Event IDs, watches and lease views compare versions, and the new store issued the old ones again.

**Fix.** `bootstrap` finds the last generation as `restore` does. If there is one, the first controller restores an empty store, with the hold and the token cutoff of any restore. A watch also compares the generation's ID, and delivers a snapshot if it differs.

**Rejected.** On paper: passing the generation to etcd's own bootstrap. A member that restarts before the first write would forget it.

**Cost.** Such a bootstrap refuses joins for `lease.outage_duration`, and revokes the API tokens. On several hosts it needs PostgreSQL first, or the flag.

**Test.** `TestRestoreAndBootstrapOnEmptyDisksRepeatNoGeneration`, `TestFollowDeliversSnapshotOfStoreThatRepeatsGenerationNumber`.
