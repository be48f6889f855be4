# A backup succeeded with a file that could not be restored

**Found by:** the model tester `operator`.

**Symptom:** With one zeroed page on the first member, `backup` exited with 0 and `restore` panicked.

**Cause:** The checksum covered the member's bytes, which nothing had verified.

**Fix:** `backup` verifies the database, and takes that of the next member if it is damaged. So does a starting member. `restore` and `backup --data-directory` verify too, and the latter no longer needs an intact log. Overlapping backups to one path no longer share a temporary file (`TestOverlappingBackupsToOnePathLeaveValidFile`).

**Cost:** An online backup needs twice its size on the target disk while it runs. The time was not measured.

**Test:** `TestBackupAndCatchUpAvoidRunningMemberWithDamagedDatabase`, `TestOfflineBackupReadsIntactDatabaseWithoutLog`.
