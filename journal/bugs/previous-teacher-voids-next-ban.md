# previous-teacher-voids-next-ban

**Found by** the model tester `tester-second`.

**How it showed.** Under the absence policy `end`, the previous teacher's departure deleted a ban for the next lesson. Under `mute`, it left `mute_all` on. After a reload, that teacher counted as the next lesson's own.

**Cause.** The departure ended the lesson that had started early, and with it its decisions.

**Fix.** It ends only the sessions, and those who need a teacher wait. `mute` applies only beside a student. Only another teacher's join ends the provisional state early.

**Failed attempts.** Ending that lesson was the fix of `previous-teacher-ends-next-lesson`.

**Cost.** The decisions still expire after 10 minutes without a member. Not measured.

**Test.** `TestDepartureOfPreviousTeacherKeepsDecisionsOfNextLesson`, `TestNewSessionOfPreviousTeacherKeepsLessonProvisional`.
