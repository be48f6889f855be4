# A restore revived a lesson whose `end` the history had

**Found by** a model's review of the manual's limits. It is what remained of [restore-admits-into-ended-lesson](restore-admits-into-ended-lesson.md).

**How it showed.** A lesson was ended after a backup. After the restore, its teacher's next class entered it, with its chat and settings.

**Cause.** A revived lesson continues if a member returns, and nothing read the audit log's record of its end.

**Fix.** `restore` looks up each running lesson of the backup in the history database. If that has a later `end`, it gives the roster's head the state after the first commit of a large lesson's end, which the next owner completes. The stop has the version of the real end, so the members of a later lesson can still rejoin. No format changes.

**Rejected, by reading.** Ending the lesson from the ingester's reconciliation: a returning member could come first.

**Limit.** An `end` that the database lacks is lost like any other write after the backup. So is every one if the command cannot read the database, which it logs.

**Cost.** One read of the backup's rosters, and one query per 5,000 running lessons. It was not measured.

**Test.** `TestRestoreRepeatsEndThatTheHistoryHas`, `TestFindEndsReturnsTheLastEndOfEachLessonAfterItsHead`.
