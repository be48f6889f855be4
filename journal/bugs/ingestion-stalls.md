# The history stayed at 503

**Found by** the model testers `history` and `restore`.

**How it showed.** On a link of 3 Mbit/s, every batch of a catch-up failed. With ten shards, ingestion waited for up to 64 s on an idle database. After a restore of a format 2 backup within 4 s, it wrote the wrong cursor until a restart.

**Cause.** A batch always had 20,000 events. It used two side transactions, which timed out while idle and needed connections that the other shards held. A term survived the change of the outbox's ID.

**Fix.** A batch is one transaction. A term starts with 125 events, doubles that while it adds under 0.5 s, and halves it above 1 s; one large record is split too. ([Later](distant-database-limits-ingestion.md), that became the time of one statement.) The shards of a process queue before their timeouts start. A term ends with its generation. The watermarks that release outbox records are in the database, so short terms drain the outbox too.

**Rejected.** On paper: halving only after a timeout, which the next gateway's term would forget.

**Cost.** A catch-up of 360,000 events into an empty PostgreSQL ran at 29,400 and 28,400 events/s, against 33,300 and 36,800 with b5090c41. Those are two alternations of `BenchmarkStoreThroughDatabaseOutage -outage.bells 1` with `GOGC=400`, on 4 vCPUs of a busy machine; another process shared them for most of the first. The rate with 50 million sessions was not measured again.

**Test.** `TestCatchUpCompletesOnDatabaseThatFailsLargeBatches`, `TestLargeBatchesOfManyShardsNeedOneConnectionEach`, `TestTermEndsAtRestoreThatReplacesOutboxID`, `TestWatermarksOutlastTerm`.
