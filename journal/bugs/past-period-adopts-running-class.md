# past-period-adopts-running-class

**Found by** the model tester `access`.

**How it showed.** When a day's periods were stored one by one, one that had ended before the class began adopted it. Late students waited in the current period.

**Cause.** Rule 4 ignored a schedule's end.

**Fix.** A period whose end, less 5 minutes, precedes the class's beginning neither adopts it nor takes its newcomers. Assignments carry that beginning.

**Rejected.** Only refusing the adoption: the earlier period would then be open, and keep the right one from adopting.

**Cost.** None.

**Test.** `TestEarlierPeriodNeitherAdoptsNorSplitsRunningClass`.
