# A distant database limited the history to 45 events per second

**Found by** the model that fixed [shards-slow-history-reads](shards-slow-history-reads.md), from reads that slowed down without shards too.

**How it showed.** With 80 ms to PostgreSQL and 150 sessions per second, the outbox grew and every read got 503. Transactions of 125 events alternated with ones of 1 to 6, and each took 0.9 to 1.4 s.

**Cause.** The [batch limit](ingestion-stalls.md) grew only if a transaction took under 0.5 s more than the fastest one. A batch with leaves has about seven more round trips than one without, so it never grew. A batch also ended with the record that exceeded the limit, and that excess got its own transaction.

**Fix.** In PostgreSQL, the limit follows the slowest statement, which is what could time out. A remainder of up to a quarter stays in its batch. In the same run, reads took 8.6 s while the limit grew, and then 4.1 to 4.7 s.

**Cost.** On a slow link, each statement of a catch-up can take the second that the transaction took before.

**Test.** `TestBatchLimitGrowsBesideFurtherStatements`, `TestSmallRemainderJoinsPreviousBatch`.
