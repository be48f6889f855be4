# A restore needed room for three copies

**Found by:** the model tester `tester-operator`, as a regression of the fixes for damaged databases and late restores.

**Symptom:** On disks with room for 1.8 further copies, no member started after a restore.

**Cause:** A member kept the old store in `previous`, held the restore, and staged one more copy to start. A snapshot before the first quorum was a third copy too.

**Fix:** If the disk has no room for a further copy, and the present database passes verification, `previous` is deleted before the member serves.

**Cost:** On such a disk the replaced data is kept only until its replacement is verified and installed.

**Test:** `TestRestoreNeedsRoomForOnlyOneFurtherCopy`.
