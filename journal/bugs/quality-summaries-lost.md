# Quality summaries were lost

**Found by** the model tester `history` (as short-outage-loses-quality), and a model's review of the journal.

**How it showed.** A database stall of 20 s lost the summaries of its sessions in one outage of three. An outage of over 10 minutes lost them all, and a gateway's crash up to 15 minutes of each.

**Cause.** A row whose join was still in the outbox was omitted like an erased one, and counted as written. Unwritten summaries expired, and writes had a backoff.

**Fix.** The tombstone tells an erased row from an early one, which is retried. An unwritten summary stays while the database fails. Each report is written at the next flush, and the last one again 5 minutes later, for a standby that lagged.

**Cost.** About 24 writes of a row in 45 unimpaired minutes instead of 4, and 136 instead of 14 in impaired ones. A client's unreported last interval is still unknown.

**Test.** `TestRecorderKeepsSummaryUntilDatabaseHasItsSession`, `TestRecorderWritesEachReportAndRepeatsLastOne`.

**Limit.** A gateway's crash loses the reports of its last 5 s, or those of a database outage. No report is acknowledged, and the manual states both. `TestReportDuringDatabaseOutageSurvivesGatewayCrash` is an expected failure.

**Prototype.** A Recorder wrote its rows to a store of one member instead of the database: 1,000 sessions with a report every 2 minutes for 46 minutes, a tenth of them with random metrics. In one run, both variants made 23,000 writes of about 7 MB in all, in 2 to 3 s, and every last summary could be read back.

| Variant | Live bytes per session | At 100,000 concurrent sessions, extrapolated |
|---|---|---|
| A record per write, as in the outbox | 7,032 | 0.9 GB per hour of outage, so the store's quota in 9 hours |
| One key per session, overwritten | 356 | 46 MB per hour, with lessons of that length |

The first variant would let an outage fill the store's disks, which stops joins. The second does not support that objection.

**Left to try.** The second variant is worth completing. The prototype has no copier from those keys to the database, no erasure of their participant IDs and no handling of shards or backups, and it killed no process. It would add about 830 store writes per second at 100,000 sessions, whose effect on joins is not measured. Neither variant covers the last 5 s.
