# schedule-writes-stop-joins

**Found by** the model testers `connectors` and `overflow`.

**How it showed.** 100 parallel imports, or one deletion of 250,000 schedules, ended the leader's term.

**Cause.** Schedule writes entered the queue of assignments without a bound, and each timeout queued them again, with 1,000 audit records.

**Fix.** A gateway imports one batch at a time, and refuses a waiting one before it writes audit records. The leader takes a batch only while fewer than 1,000 schedule writes are in flight, and deletes 1,000 per call; the gateway repeats the call for 5 s and then answers 503. A retried audit transaction first checks whether it has applied. One caller can no longer take all 128 API slots.

**Test.** `TestParallelImportQueuesFewWrites`, `TestLargeDeletionProceedsInSteps`, `TestOneCallerCannotTakeEverySlot`.
