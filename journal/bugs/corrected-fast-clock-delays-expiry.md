# After a corrected fast clock, new records outlast the retention

**Found by** a model's reading of the fix of [slow-clock-deletes-new-records](slow-clock-deletes-new-records.md), of which it is a cost. It is open.

**How it shows.** The only host ran 100 days ahead, and that time was confirmed. A lesson followed the clock's correction. Two days later, `prune --keep 1d` deleted 0 records and exited with 0. Without the fast clock it deleted the lesson.

**Cause.** No retention starts before the store's peak time, which never falls. Its lead is at most the time for which the wrong clock ran, unless that clock created the store or was confirmed.

**Failed attempt.** Starting the retention at the present time, as before that fix, deletes the records of a slow clock at its correction. At the insertion the two cases have the same store and the same clocks, so `TestRetentionOfEventsFromSlowClockStartsAtThePeakTime` and the test below demand opposite results of one state. A deletion is final, and a late one is not.

**Rejected, by reading.** Lowering the peak in `history confirm-time`. The command confirms only that a time has passed, which is also true of a slow clock's.

**Second failed attempt.** Deciding later, for the history's tables only. Rows got the present time, and the cursor kept the period of the insertions behind the peak. Once the confirmed time reached the peak, the expiry and `prune` moved that period's rows to it. On real processes, `prune --keep 1d` then deleted the lesson above, and kept that of a clock that was 100 days slow and then fully corrected. But when the slow clock was corrected by only 2 days, it deleted a lesson that was seconds old. The present code keeps that lesson, so the attempt was not kept.

Exempting the period at every step below the peak would restore the bug: a partial correction of a slow clock gives the same reports as a downtime after a corrected fast one.

**Not tried.** A new command by which the operator states that the peak was wrong, and lowers it. It would leave the default as it is. No automatic fix is known.

**Test.** `TestRetentionAfterCorrectedFastClockStartsAtInsertion` is an expected failure.
