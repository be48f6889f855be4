# restore-discards-prepared-ban

**Found by** the model tester `verify-lessons-2`, in Chromium. The fix of [restore-admits-into-ended-lesson](restore-admits-into-ended-lesson.md) caused it.

**How it showed.** After a restore, the HTTP API acknowledged a ban. The teacher joined, and the banned student entered 15 s after the ban.

**Cause.** The ban went to a revived lesson, which the teacher's join then ended with all of its decisions.

**Fix.** A revived unscheduled lesson answers an operator's moderation with `unavailable`, unless the call names that lesson or is `end`.

**Rejected.** Ending the lesson at the call, as a join does: a portal that repeats a lost ban would dismiss a class that returns late.

**Cost.** If no member returns and nobody joins, the refusals last until the lesson's timeout: up to 10 minutes after its members expire.

**Test.** `TestRevivedLessonTakesOnlyDecisionsThatNameIt`.
