# ban-starts-next-lesson

**Found by** a model tester of the pages.

**How it showed.** 72 s before the next period, the teacher banned the only student, who was back 5 s later.

**Cause.** The next lesson started early as soon as no student was present.

**Fix.** The head records the removal or ban of the only student, and then only a newcomer starts the next lesson early.

**Failed attempt.** Any chat or restriction blocked the early start, which caused [early-class-reads-previous-chat](early-class-reads-previous-chat.md).

**Rejected without a trial.** An exception for bans alone would let a muted student leave and return unmuted, and would keep the false attendance row before an `end`.

**Cost.** After such a ban, early students wait until the scheduled start, or until the teacher admits them. Not measured.

**Test.** `TestBanOfOnlyStudentHoldsUntilNextStart`, `TestOnlyNewcomerStartsNextLessonEarly`, `TestNextTeacherStartsLessonEarlyInEmptyMeeting`.
