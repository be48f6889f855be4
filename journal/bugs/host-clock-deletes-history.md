# A host that booted with a fast clock deleted the history

**Found by** the model tester `operator-8`.

**How it showed.** A cluster on one host started 100 days ahead, and deleted all recordings and the timetable within 15 s. At 400 days, the attendance went too.

**Cause.** Two controllers must confirm a time, but all three had that host's clock. Only a step after their start was ignored.

**Fix.** A controller continues from the latest time that the store has, and gains at most one further second per second. A wrong clock thus advances a deletion by no more than the time for which it runs. Before a slow clock lowers the reports, the key `clock-peak` keeps their value, so the correction is no gap.

**Rejected.** Never counting a downtime: each restart and restore would prolong the retention for good. On one host, nothing else tells a downtime from a wrong clock.

**Cost.** After a downtime, expiry is late until the cluster has run for as long: see [downtime-delays-expiry](downtime-delays-expiry.md).

**Test.** `TestStartWithClockAheadOfTheStoreConfirmsNoLaterTime`, `TestReportCatchesUpWithDowntimeAndReturnsToItsPeak`, `TestStartWithSlowClockKeepsThePeakTime`.
