# returning-teacher-closes-next-lesson

**Found by** the model tester `t3-record`.

**How it showed.** The previous teacher left, returned before the next start, and then left or sent `end`. The next class's lobby got `meeting_ended`, and a ban was deleted.

**Cause.** Only a teacher who was present at the replacement counted as the previous lesson's.

**Fix.** The head keeps the ID of the previous period's lesson. A teacher with a session since then is one of its teachers. A deleted meeting has no sessions, so a teacher who returns after that is not recognized.

**Cost.** One more field in the head. The rule compares join times, so a takeover by a slow clock can hide such a teacher.

**Test.** `TestReturningTeacherDoesNotCloseNextLesson`, `TestReturningTeacherEndsLessonThatDidNotBeginEarly`. The lesson model has the same rule.

**Open.** The model tester `t3-last` showed the return after the deletion, 20 s later, in 4 of 4 runs. The lesson model's `handleDeletion` expects the bug. `TestMeetingKeepsItsPreviousTeacherUntilAnImminentStart` is expected to fail.

**Failed attempt.** Keeping an empty meeting, and an early lesson's bans through any `end`, until 10 minutes after an imminent start. It passed 8 of 8 cases on real processes, but 4 of 2,000 seeds of the lesson model failed only with it: 730270, 730382, 730753 and 731055. In two, a student still waited 12 minutes after an end. Seeds 730277 and 731560 also fail without it, for unknown causes.
