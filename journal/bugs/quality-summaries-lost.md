# Quality summaries were lost

**Found by** the model tester `history` (as short-outage-loses-quality), and a model's review of the journal.

**How it showed.** A database stall of 20 s lost the summaries of its sessions in one outage of three. An outage of over 10 minutes lost them all, and a gateway's crash up to 15 minutes of each.

**Cause.** A row whose join was still in the outbox was omitted like an erased one, and counted as written. Unwritten summaries expired, and writes had a backoff.

**Fix.** The tombstone tells an erased row from an early one, which is retried. An unwritten summary stays while the database fails. Each report is written at the next flush, and the last one again 5 minutes later, for a standby that lagged.

**Cost.** About 24 writes of a row in 45 unimpaired minutes instead of 4, and 136 instead of 14 in impaired ones. A client's unreported last interval is still unknown.

**Test.** `TestRecorderKeepsSummaryUntilDatabaseHasItsSession`, `TestRecorderWritesEachReportAndRepeatsLastOne`.

**Limit.** A gateway's crash loses the reports of its last 5 s, or those of a database outage. No report is acknowledged, and the manual states both. Keeping them in the outbox would let an outage fill the store's disks, which stops joins. That was not built. `TestReportDuringDatabaseOutageSurvivesGatewayCrash` is an expected failure.
