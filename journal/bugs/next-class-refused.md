# next-class-refused

**Found by** the model tester `lessons`.

**How it showed.** Students who came early got `locked` from the previous lesson, or `meeting_ended` when theirs began without a teacher.

**Cause.** The lock was tested before the next start. Without a teacher, that start closed the lesson as `end` does.

**Fix.** Before the next start, a lock makes newcomers wait. That start always ends sessions with `session_ended`.

**Cost.** Not measured.

**Test.** `TestLockMakesNextClassWait`, `TestLaterScheduleEndsLessonWithoutTeacher`.
