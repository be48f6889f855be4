# next-lock-refuses-admitted-student

**Found by** seeds 3790 and 730270 of `TestLessonsMatchModelUnderFaults`.

**How it showed.** A teacher admitted a waiting student, who got `locked`.

**Cause.** The admission started the next lesson, whose policy had `locked`. That took its own commit, and the lobby was reviewed before the admission's.

**Fix.** The admission is in the commit that starts the lesson. A lock refuses no stored wait while an admission is uncommitted or unfinished.

**Failed attempt.** The second rule alone. If the first commit's result was lost for 2 s, the admission timed out in the queue, and the lock applied. A paused store did not show that on real processes.

**Test.** `TestLockOfNextLessonSparesAdmissionThatStartsIt`, which now expects one commit, and `TestAdmissionThatStartsLockedLessonSurvivesLostCommitResult`.
