# After a downtime, `prune` succeeded without effect

**Found by** the model tester `verify-history-3`. It is a cost of [host-clock-deletes-history](host-clock-deletes-history.md). Partly fixed.

**How it showed.** After a shutdown of 3 days, `prune --keep 1d` exited with 0 and a warning, and kept every session. No command could end that lag. By reading, a restore also set the reported time back by the backup's age.

**Cause.** The controllers count a downtime with one further second per second, and every deletion by age uses their time.

**Fix.** `prune` fails, and deletes nothing, if that time lags by over an hour. `history confirm-time` [tells the running controllers a time](confirm-time-shares-peak-key.md), so their reports reach it at once. Their own clocks still bound them. A restore keeps the replaced store's time in that key.

**Failed attempt (f04106e0).** Without that command, a cluster that ran for 8 hours a day fell behind by 8 hours a day. A controller whose report lags stored it with its wall time, in `clock-lags/NAME`. At its next start it has two intervals: that lag, and the time since that wall time. One wrong step of the clock can explain only one of them, so the shorter one has passed, and counts at once. The delay is thus the longest downtime instead of the sum. A crash loop gains nothing, because a clock with a constant offset measures the interval between two starts correctly.

Two wrong steps would delete early by the smaller one, and [the script of the clock's bug](host-clock-deletes-history.md) has steps of 100 and 300 days. So an interval of over 17 days, which is two weeks with three weekends, counted only gradually. That limit only hid the large steps: [steps of 5 and 10 days deleted a lesson](two-clock-steps-delete-early.md). A deletion is final, and a late one is not, so the attempt was undone.

**Rejected, by reading.**

- A higher rate only moves the limit, and lets a wrong clock delete more. A free step at each start adds up in a crash loop.
- PostgreSQL's clock, the S3 server's and the issue times of tokens. A cluster on one host needs neither server and can issue its own tokens, and nothing shows whether such a clock is that of the same host.
- The kernel's synchronization flag. One wrong time server would then delete everything.

**Still open.** Without that command, a cluster that is stopped for more than half of the time falls ever further behind.

**Cost.** One command, and three reads per report of a controller.

**Test.** `TestPruneAfterDowntimeFailsUntilTheTimeIsConfirmed`, `TestRunningControllerReportsTheTimeThatAnOperatorConfirms`, `TestRestoreKeepsReportedTimeOfReplacedStore`, `TestRestartsWithFastClockAdvanceReportsOnlyByTheUptime`. `TestClusterThatRunsInSchoolHoursReportsEachDayOnTheNext` is an expected failure.
