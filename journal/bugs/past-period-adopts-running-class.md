# past-period-adopts-running-class

**Found by** the model tester `access`.

**How it showed.** When a day's periods were stored one by one, one that had ended before the class began adopted it. Late students waited in the current period.

**Cause.** Rule 4 ignored a schedule's end.

**Fix.** A period whose end, less 5 minutes, precedes the class's beginning neither adopts it nor takes its newcomers. Assignments carry the time until which the unscheduled lesson is open. At first each owner computed that from its own part of the timetable, as before, and 3 of 5,000 seeds of the lesson model showed it disagree with the leader (`TestOwnersAgreeThatUnscheduledLessonIsNoLongerOpen`).

**Rejected.** Only refusing the adoption: the earlier period would then be open, and keep the right one from adopting.

**Cost.** None.

**Test.** `TestEarlierPeriodNeitherAdoptsNorSplitsRunningClass`.
