# latecomer-ends-revived-class

**Found by** the model tester `clients-8`, in Chromium. It is a regression of the fix of [restore-admits-into-ended-lesson](restore-admits-into-ended-lesson.md).

**How it showed.** A lesson was running but empty at a backup, and its class joined afterwards. One latecomer's join during the restore ended it for everybody.

**Cause.** A newcomer ended a revived lesson as soon as it had no members. Only the expiry of restored members gave the class time to return.

**Fix.** It also waits until clients have been able to reach the owner for the member timeout.

**Cost.** The next class waits those 15 s behind an empty revived lesson too, and again after each takeover.

**Test.** `TestLatecomerEndsNoRevivedLessonThatWasEmptyAtBackup`.
