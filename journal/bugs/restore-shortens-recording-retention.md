# A restore shortened the retention and deleted media

**Found by** the model tester `operator-8`, as a lead. It then showed on real processes with S3, with a recording that was aged by SQL.

**How it showed.** The retention was raised to 365 days after a backup, and the host was lost. The restored cluster had 90 days again, and deleted the older recordings from the surviving bucket. No backup has media.

**Cause.** Only the history database had the retention.

**Fix.** The finisher appends each change to `retention-log` in the storage, and reads that log before it deletes by age. If the database's last change is absent or an earlier entry, it takes the log's last retention, provided that is longer. The position in the log orders changes, because a restore can lower their versions.

**Rejected.** A write by the command would make it depend on the storage, also when the operator shortens the retention to free a full disk.

**Limits.** A change reaches the log with the finisher's next poll, about a second after its acknowledgement. A lost shorter retention must be set again.

**Cost.** One query per poll, and one listing per term and per pass that has expired recordings. While the storage is down, they stay listed.

**Test.** `TestRestoredDatabaseDeletesNothingByItsShorterRetention`.
