# A restore took effect after later writes

**Found by:** the model tester `operator`.

**Symptom:** Four of five members started before the restored one and served the old store. At their next crash, all copied the backup.

**Cause:** The restored log was always the highest, whatever had been acknowledged since.

**Fix:** Members start on a restore only once a majority holds it, so the old store can no longer have a quorum. Each status has the age of the last write to the log. If a majority may have written since the restore, or has a leader, the restore counts as an empty disk; its controller records that and logs both remedies. Ages are compared, not times, so the clocks need not agree. A step of a wall clock between the restore and the start can still falsify an age.

**Test:** `TestOvertakenRestoreNeverTakesEffect`, `TestStartDecision`. The latter's case `restored` now expects a copy without a start, and `restore on a quorum` has its former expectation.

**Attempts:** Rejected on paper: requiring all five members for a start, which breaks a promise; and a new Raft cluster ID per restore, which earlier releases refuse.

**Cost:** After a restore, each other member copies the database twice. Not measured. The model tester `tester-operator` then found that a simultaneous start of five members discarded 2 of 11 restores, so four stopped members now wait 5 s for the fifth (`TestFourStoppedMembersWaitForFifthThatMayHoldRestore`).
