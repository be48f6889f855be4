# A restore kept a database that lacked the backup's events

**Found by** the model tester `verify-history`.

**How it showed.** An old copy had replaced the SQLite file, and the cluster had reported `history_gap`. The restore of a backup with the missing session succeeded, and the session stayed missing.

**Cause.** The restore compared only the cursors, and a cursor moves past a gap.

**Fix.** A database does not contain another if it has a gap of its own that begins before the other's last insertion. The restore then fails, and the operator chooses one of the two.

**Cost.** The two databases are not merged.

**Test.** `TestRestoreRefusesNewerDatabaseWithGapThatBackupFills`.
