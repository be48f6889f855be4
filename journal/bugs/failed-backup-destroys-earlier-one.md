# A backup that failed for one group destroyed the earlier one

**Found by** the model testers `core-10` and `operator-10`. It is a remainder of [refused-backup-destroys-earlier-one](refused-backup-destroys-earlier-one.md).

**How it showed.** After `shard add`, a backup to the path of an earlier one failed for one group. It still replaced the other groups' files, and no cluster file could restore that mix.

**Cause.** The files of the groups that answer are needed for the restore of the lost ones, so they were always installed.

**Fix.** A backup that has failed installs them only if that replaces no file. The manual's step for lost groups already uses a new name, and the error says so.

**Rejected.** Counting the earlier set's shards by its file names: a file can remain from a shard that a restore has dropped.

**Cost.** While one group is down, a periodic backup to one name renews no file.

**Test.** `TestBackupThatFailsForOneGroupWritesOnlyNewFiles`.
