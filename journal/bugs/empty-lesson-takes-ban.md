# empty-lesson-takes-ban

**Found by** the model tester `verify-late`, on real processes. b5090c41 does not show it in this case, because its schedule adopts the empty lesson.

**How it showed.** An unscheduled lesson with a ban is empty, and so is kept for 10 minutes. A schedule opens, and the portal bans a student without `lesson_id` before anybody has joined. The answer was 200, and the student then entered the scheduled lesson. Without the empty lesson, the answer is the documented 404. If a restore had revived the empty lesson, the answer was 503 until somebody joined the scheduled one.

**Cause.** If the open lesson had no assignment, `selectLessonKey` answered a lookup with the meeting's largest assignment, even one without members. Resumes and the API shared that lookup.

**Fix.** Only a search for a session, marked by `needs_session`, takes another lesson without members.

**Rejected.** Limiting the fallback to meetings without an open scheduled lesson leaves the same bug behind a deleted lesson. It would also answer a resume without `lesson_id` as expired, although the empty lesson knows of its removal or `end`.

**Cost.** The API needs `lesson_id` to reach the lobby of a lesson that is not open and has no member.

**Tests.** `TestLookupSelectsNoEmptyLessonOtherThanTheOpenOne`, `TestLookupSelectsNoEmptyDeletedLesson`.
