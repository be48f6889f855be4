# ban-starts-next-lesson

**Found by** a model tester of the pages.

**How it showed.** 72 s before the next period, the teacher banned the only student, who was back 5 s later.

**Cause.** The next lesson started early as soon as no student was present.

**Fix.** Only a newcomer's join starts it early: in an empty meeting, or beside teachers if that lifts no restriction and deletes no chat.

**Rejected without a trial.** An exception for bans alone would let a muted student leave and return unmuted, and would keep the false attendance row before an `end`.

**Cost.** In more cases, early students wait until the scheduled start, or until the teacher admits them. Not measured.

**Test.** `TestBanOfOnlyStudentHoldsUntilNextStart`, `TestOnlyNewcomerStartsNextLessonEarly`, `TestNextTeacherStartsLessonEarlyInEmptyMeeting`.
