# short-period-inherits-bans

**Partly fixed.** Found by the model tester `t4-lessons`.

**How it showed.** An early `end` kept a ban for period 2. Nobody held that period, and period 3 refused the student for its whole lesson.

**Cause.** The fix of bug-skipped-period-keeps-bans.md applied only over 15 minutes after period 2's start, only if period 3 started later than that, and only while period 2 was stored. Since bug-returning-teacher-closes-next-lesson.md, an imminent start also prevents the deletion that would have lifted them.

**Fix.** The bans are lifted once a later start is the nearest and cannot be a move of period 2. A start over 15 minutes later is no move. If period 2 was deleted, it must also be nearer than that one's start. A closer start is no move if it is stored beside period 2 when it passes, or 15 minutes after its addition.

**Cost.** A portal that deletes the old start of a move only after the new start has passed loses the kept bans (bug-slow-move-lifts-kept-bans.md).

**Still open.** A lesson inherits the bans if it begins while its period cannot be told from a move. The model tester `t4-last` showed two cases on real processes: period 3's teacher joins before its start, less than 15 minutes after its addition, or period 2 is deleted. No fix was attempted. The fix above had made this an exception in docs/lessons.md, which now has the whole promise again.

**Test.** `TestKeptBanIsLiftedForLaterPeriodButNotForMove`. The tester's case passes on real processes. `TestShortOpenPeriodAfterSkippedOneAdmitsStudents` guards the wait after `end`. `TestShortPeriodWithEarlyTeacherInheritsNoBan` is expected to fail.
