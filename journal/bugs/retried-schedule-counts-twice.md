# retried-schedule-counts-twice

**Found by** a model, by reading.

**How it showed.** In a unit test, a retry of an uncommitted schedule took the last free entry of the limit, and a schedule that fitted was refused.

**Cause.** The quota counted writes in flight, not their schedules.

**Fix.** An addition in flight counts once per meeting ID and start.

**Test.** `TestRetryOfScheduleInFlightCountsOnceTowardLimit`.
