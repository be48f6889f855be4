# restore-adds-false-gap

**Found by** the model tester `operator-7`.

**How it showed.** A recording ran during a backup, and was finished afterwards. After the restore of the store and the database, it had a gap that it had not had before.

**Cause.** The finisher indexed it again from the restored changes, in which it ran until the restore.

**Fix.** The finisher merges them with those of the recording's `.description` in the storage, up to the first end.

**Cost.** One more list of the storage per recording.

**Test.** `TestRecordingThatRanDuringABackupKeepsItsResultAfterTheRestore`.
