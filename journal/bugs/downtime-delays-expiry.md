# After a downtime, `prune` succeeded without effect

**Found by** the model tester `verify-history-3`. It is a cost of [host-clock-deletes-history](host-clock-deletes-history.md). Partly fixed.

**How it showed.** After a shutdown of 3 days, `prune --keep 1d` exited with 0 and a warning, and kept every session. No command could end that lag. By reading, a restore also set the reported time back by the backup's age.

**Cause.** The controllers count a downtime with one further second per second, and every deletion by age uses their time.

**Fix.** `prune` fails, and deletes nothing, if that time lags by over an hour. `history confirm-time` raises `clock-peak`, which running controllers now read, so their reports reach it at once. Their own clocks still bound them. A restore keeps the replaced store's time in that key.

**Still open.** Without that command, a cluster that is stopped for more than half of the time falls ever further behind: by 8 hours a day if it runs for 8. A higher rate only moves that limit, and lets a wrong clock delete more. A free step at each start would add up in a crash loop. On one host, no rule tells a downtime from a fast clock.

**Cost.** One command, and two reads per report of a controller.

**Test.** `TestPruneAfterDowntimeFailsUntilTheTimeIsConfirmed`, `TestRunningControllerReportsTheTimeThatAnOperatorConfirms`, `TestRestoreKeepsReportedTimeOfReplacedStore`. `TestClusterThatRunsInSchoolHoursReportsEachDayOnTheNext` is an expected failure.
