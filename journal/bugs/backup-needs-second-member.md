# A backup failed if its host reached only one member

**Found by:** the model tester `tester-second`.

**Symptom:** `backup` downloaded a valid copy of a healthy store, discarded it and exited with 1.

**Cause:** The comparison of 48b7598 failed once no other member answered.

**Fix:** `backup` keeps the verified copy and logs that it was not compared. A start still fails and retries, because its copy replaces a database.

**Cost:** As in an offline backup, only the pages and the records' checksums are verified.

**Test:** `TestBackupNeedsOnlyOneReachableMember`.
