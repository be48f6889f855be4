# finisher-delays-history

**Found by** the model tester `operator`, as a lead.

**How it showed.** While a backlog of recordings was finished with 80 ms to PostgreSQL, an attendance read got 503. With 1,600 recordings, five consecutive reads took 10.0 s (503), 4.3, 3.2, 1.0 and 0.9 s.

**Cause.** Each of the finisher's 8 connections queued for the lock that the ingester needs.

**Fix.** The finisher commits one recording at a time. The same reads then took 8.1, 1.4, 1.7, 2.0 and 1.0 s, without a 503. Both figures are single runs of real processes on one machine, while the ingester also caught up.

**Cost.** At that distance, one recording is finished per second. The tester measured 1.7 on b5090c41, whose transaction had fewer statements. One transaction for a whole batch would remove that limit.

**Test.** `TestBatchQueuesOnlyOneTransactionForTheIngestersLock`.
