# returning-teacher-closes-next-lesson

**Found by** the model tester `t3-record`.

**How it showed.** The previous teacher left, returned before the next start, and then left or sent `end`. The next class's lobby got `meeting_ended`, and a ban was deleted.

The model tester `t3-last` showed the same 20 s after the departure, in 4 of 4 runs.

**Cause.** Only a teacher who was present at the replacement counted as the previous lesson's. An empty meeting was also deleted after 10 s, with its sessions.

**Fix.** The head keeps the ID of the previous period's lesson. A teacher with a session since then is one of its teachers. An empty meeting is not deleted while the next start is imminent. If it was deleted before that, and a previous schedule is stored, its first early teacher counts as that schedule's. Without such a schedule, that teacher is the scheduled lesson's own.

**Cost.** One more field in the head. An empty meeting keeps its reservation for up to 25 minutes around the next start. After a longer break, the next lesson's own teacher is treated like one who teaches both periods. The rule compares join times, so a takeover by a slow clock can hide a teacher.

**Test.** `TestReturningTeacherDoesNotCloseNextLesson`, `TestReturningTeacherEndsLessonThatDidNotBeginEarly`, and `returning_teacher_test.go`. The lesson model has the same rules, and refuses such a deletion. On real processes, 0 of 6 cases passed before and 6 of 6 after.

**Failed attempt.** Keeping the meeting and an early lesson's bans through any `end`. Only a deletion ends the wait for a teacher after `end`, so students waited for over 10 minutes in seeds 730382 and 731055 of the lesson model. Seeds 730270 and 730753 showed next-lock-refuses-admitted-student.md and skipped-period-keeps-bans.md.
