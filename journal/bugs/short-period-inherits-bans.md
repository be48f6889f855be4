# short-period-inherits-bans

**Fixed.** Found by the model tester `t4-lessons`.

**How it showed.** An early `end` kept a ban for period 2. Nobody held that period, and period 3 refused the student for its whole lesson.

**Cause.** The fix of skipped-period-keeps-bans.md applied only over 15 minutes after period 2's start, only if period 3 started later than that, and only while period 2 was stored. Since returning-teacher-closes-next-lesson.md, an imminent start also prevents the deletion that would have lifted them.

**First attempt.** The bans are lifted once a later start is the nearest and cannot be a move of period 2. A start over 15 minutes later is no move. If period 2 was deleted, it must also be nearer than that one's start. A closer start is no move if it is still stored beside period 2 15 minutes after its addition.

**Failed attempt.** Lifting them as soon as that start has passed lost the bans of a slow move (slow-move-lifts-kept-bans.md).

**What remained.** A lesson inherits the bans if it begins while its period cannot be told from a move. The model tester `t4-last` showed two cases on real processes: period 3's teacher joins before its start, less than 15 minutes after its addition, or period 2 is deleted. The first tester's script, which adds period 3 under a minute ahead, fails too. Suspending the bans and restoring them at a deletion was not tried.

**Fix.** Each scheduled lesson has its own roster, so no ban is copied (explicit-lessons.md).

**Tests.** `TestShortPeriodInheritsNoBanAfterEarlyEnd` has both cases. `TestConsecutiveLessonsShareNothing` runs on real processes.
