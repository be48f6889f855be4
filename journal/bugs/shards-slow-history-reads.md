# History reads timed out with many shards and a distant database

**Found by** the model tester `operator-7`.

**How it showed.** With 16 idle shards and 80 ms to PostgreSQL, every read across meetings got 503 after 10 s, and `history erase` failed. With 10 sessions per second, 4 shards sufficed.

**Cause.** Each shard's batch was a transaction of 9 to 17 round trips, and transactions exclude each other. The reader also verified the database and polled its cursor once per shard, on 8 connections.

**Fix.** A process commits the waiting batches of all its outboxes in one transaction. If that fails, each is repeated alone, so one shard ends no other's term. The gateway with the global outbox gets 2 s to take each shard's first. A reader polls all cursors with one query.

| 80 ms, on 4 shared vCPUs | Read |
|---|---|
| 16 idle shards | 1.7 to 2.5 s |
| 16 shards, 6 gateways, 40 sessions/s, first version | 2.8 to 8.8 s |
| The same, with a pause of 5% after a shared transaction, and [growing batches](distant-database-limits-ingestion.md) | 2.5 to 5.1 s |

Without that pause, the first outbox to return can start a transaction alone. Under load, a read waits for up to three transactions, with any number of shards.

**Rejected.** On paper: a shared lock for the shards. The webhook's counter would still serialize two round trips of each.

**Cost.** A shard that the preferred gateway cannot reach is taken over 2 s later.

**Test.** `TestWaitingOutboxesShareTransactionWithinLimit`, `TestChangedCursorFailsOnlyItsOutbox`, `TestShardIsLeftToProcessWithGlobalTerm`.
