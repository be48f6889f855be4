# ended-meeting-runs-unlisted

**Found by** the model tester `access`.

**How it showed.** After BigBlueButton's `end`, the pages' tokens restarted the lesson, which the platform could neither see nor end.

**Cause.** The meeting's last deleted lesson stayed joinable.

**Fix.** That of [deleted-lesson-restarts-without-policy](deleted-lesson-restarts-without-policy.md). An on-demand lesson is also over from the commit of any `end`.

**Cost.** After `end`, everybody returns through the platform.

**Test.** `TestEndedOnDemandLessonTakesNoJoin`, `TestDeletedLessonNeverRestarts`.
