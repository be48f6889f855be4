# fast-reader-hides-attendance

- **Finder:** the model tester `t4-store`.
- **How it showed:** with a clock 100 days ahead, `galemeet meeting attendance` omitted the ended sessions that were not archived yet, and exited with 0.
- **Cause:** `ReadLog` read the log's hours of the 90 days before the reader's own time.
- **Fix:** that period ends no later than the global controllers' reported time. `addFutureReads` finds the later records. Attendance and both audits share `ReadLog`.
- **Cost:** if the controllers' clocks are behind, one more store read for each later hour or day that has a record.
- **Test:** `TestReadLogReturnsEventsToReaderWithFastClock` got 0 of 2 events without the fix. The tester's script passes on real processes.
