# next-lock-refuses-admitted-student

**Found by** seed 3790 of `TestLessonsMatchModelUnderFaults`.

**How it showed.** A teacher admitted a waiting student, who got `locked`.

**Cause.** The admission started the next lesson, whose policy had `locked`. That takes its own commit, and the lobby was reviewed before the admission's.

**Fix.** A lock refuses no stored wait while an admission is uncommitted.

**Test.** `TestLockOfNextLessonSparesAdmissionThatStartsIt`.
