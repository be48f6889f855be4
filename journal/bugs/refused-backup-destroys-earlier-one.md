# refused-backup-destroys-earlier-one

**Found by** the model tester `operator-9`.

**How it showed.** A backup to the path of an earlier one overlapped `shard add`. It failed, but had replaced the files with a set that `restore` refuses: one had one shard, and the other two. The tester's script showed that in 3 of 4 runs.

**Cause.** Each group's file was renamed into place before the final check of the shards.

**Fix.** All files are written under temporary names, and renamed together after that check. If the global group does not answer, the other groups' files are still installed, as its restore needs them. The script waited for the first rename; with the first temporary file as its trigger, the earlier files were restored in 4 of 4 runs.

**Cost.** The disk holds all new files beside the earlier ones. A backup that has failed for the global group waits up to 5 s more. A kill between two renames can still mix two sets.

**Test.** `TestBackupThatOverlapsShardAdditionKeepsEarlierFile`.
