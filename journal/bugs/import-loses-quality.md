# An import or a failover lost quality summaries

**Found by** the model tester `operator-9`.

**How it showed.** The documented move to PostgreSQL lost the summaries between the import and the gateways' restart. After a failover, a diagnosis was empty, and a restart of the gateways within 5 minutes made that permanent.

**Cause.** Summaries are only in a gateway's memory until it writes them. After the import, it could write only to the retired file. After a failover, it repeated a write only 5 minutes later.

**Fix.** If the embedded database refuses a summary as retired or replaced, the gateway reads its cluster file again, and writes to the PostgreSQL database that it selects. It then also runs an ingester there, because a summary needs its session. Each flush reads the server's identity, and repeats every summary if that has changed.

**Cost.** One more query and connection per flush, while a gateway has a summary in memory.

**Test.** `TestSummaryAfterImportReachesPostgreSQLBeforeTheGatewaysRestart`, `TestRecorderRepeatsWrittenSummariesAtTheNextFlushAfterFailover`.
