# clock-step-deletes-records

**Found by** the model tester `review`, by reading.

**How it showed.** With an injected clock one month ahead, one pass deleted a fresh attendance event, an undelivered event and a future schedule.

**Cause.** Each horizon came from the wall clock of the one process that deletes.

**Fix.** Every global controller stores its wall time every 2 s, never more than its start time plus the elapsed boot time. Expiry of events and schedules, and `prune`, use the second latest report, capped by their own clock.

**Rejected.** Comparing only with the monotonic clock misses a machine that boots with a wrong date. A stored horizon with a limited speed still deletes early, only more slowly.

**Cost.** One small write per controller every 2 s. Expired schedules are deleted at 50 per second instead of 100.

**Test.** `TestWrongClockDeletesNoEvent`, `TestWrongClockOfLeaderDeletesNoSchedule`.
