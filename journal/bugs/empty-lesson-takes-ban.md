# empty-lesson-takes-ban

**Open. Found by** the model tester `verify-late`, on real processes. b5090c41 does not show it in this case, because its schedule adopts the empty lesson.

**How it showed.** An unscheduled lesson with a ban is empty, and so is kept for 10 minutes. A schedule opens, and the portal bans a student without `lesson_id` before anybody has joined. The answer is 200, and the student then enters the scheduled lesson. Without the empty lesson, the answer is the documented 404. If a restore has revived the empty lesson, the answer is 503 until somebody joins the scheduled one: for over 2 minutes in one run.

**Cause.** If the open lesson has no assignment, `selectLessonKey` answers a lookup with the meeting's largest assignment, even one without members.

**Attempt.** Limiting that fallback to a meeting without an open scheduled lesson fixes the test, and passes the other tests of `globalcontroller/core`. It is not applied: resumes and `meeting show` use the same lookup, and were not checked on real processes.

**Test.** `TestLookupSelectsNoEmptyLessonOtherThanTheOpenOne`, expected to fail.
