# retention-expires-running-lesson

**Found by** the model tester `tester-operator`.

**How it showed.** With `event_retention` shorter than a lesson, a banned student's row vanished while the lesson ran.

**Cause.** The retention counts from each event, and the promise counts from the meeting's end.

**Fix.** Open, not attempted.

**Test.** `TestEventsOfRunningLessonDoNotExpire`, expected to fail.
