# restore-adopts-ended-lesson

**Found by** the model tester `verify-lessons-2`, in Chromium. It is what remained of [restore-admits-into-ended-lesson](restore-admits-into-ended-lesson.md).

**How it showed.** A backup had an unscheduled lesson that then ended. Right after the restore, the portal stored the next class's schedule. That class got the ended lesson's ID and read its chat.

**Cause.** The leader counted the restored members as present, so the schedule adopted the lesson. A revived lesson with a schedule takes every join.

**Fix.** A request with a schedule that would adopt a revived lesson gets the retryable `overloaded`, until a member has returned or all have expired. The leader recognizes that lesson by its head's `revived` or generation.

**Rejected.** Storing the schedule without the adoption: that splits a class that is still running.

**Cost.** Such an import waits up to 15 s after an owner has loaded the roster.

**Test.** `TestScheduleAdoptsRevivedLessonOnlyAfterItsMembersReturn`, `TestScheduleAdoptsNoLessonOfEarlierGeneration`.
