# early-student-hides-previous-teacher

**Found by** the model tester `t4-lessons`.

**How it showed.** A student of the next, open period joined and left. The previous teacher then returned and sent `end`, which deleted a ban and made the next class wait. Without an earlier `end`, the meeting was deleted 8 minutes before the start.

**Cause.** Any lesson that ended before its start cleared `Head.PreviousLessonID`, also one without a teacher. The lesson model had the same mistake.

The same visit also lost a ban that an early `end` had kept (the tester's early-student-drops-kept-ban): the student's empty lesson ended after 10 minutes, even before its start.

**Fix.** Only a lesson with a teacher clears that ID. A lesson that students alone began early, after a previous one, keeps its decisions until 10 minutes after its start. The model has both rules.

**Cost.** Such a meeting keeps its reservation for up to 15 minutes longer.

**Test.** `TestEarlyLessonWithoutTeacherKeepsPreviousTeacher` and `TestEarlyLessonWithoutTeacherKeepsBansUntilAfterItsStart`. The tester's two cases pass on real processes. The timeout was not run on them.
