# fast-clock-hides-attendance

- **Finder:** the model tester `t4-oper`.
- **How it showed:** with one gateway's wall clock 3 h ahead, other gateways and `galemeet meeting attendance` omitted that owner's ended sessions and audit records until real time caught up.
- **Cause:** a log key has its writer's hour, and `ReadLog` read only up to one hour after the reader's time.
- **Fix:** `addFutureReads` finds every later hour of the log and day of the archive that has a record, and reads those too. The format is unchanged, so the records of earlier releases are found. Attendance and both audits share `ReadLog`.
- **Checked by reading:** the outbox is read to the end of its prefix. Archiving and retention only reach such a record later, so it is kept longer by the offset.
- **Cost:** two more store reads per call, and one for each future hour or day that has a record.
- **Test:** `TestReadLogReturnsEventsOfWritersWithFastClocks` got 2 of 8 events without the fix. The tester's script passes on real processes.
