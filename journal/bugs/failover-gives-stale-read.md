# A read answered 200 from a standby that was behind

**Found by** the model tester `verify-history`.

**How it showed.** After a failover of PostgreSQL, the attendance listed an erased student in two cases:

| Case | Cause | Fix |
|---|---|---|
| The gateway was paused for 1.25 s during the failover. Its answer also lacked an acknowledged session | The wait for the events ran on the primary, and the query on the standby | A call compares the server's start time before the wait and after the query, and gets 503 if it differs |
| The cluster had a shard, and the failover was quick. All 90 reads of one meeting in 12 s were stale | The read waited only for the meeting's shard. Erasures are in the global outbox, whose idle ingester had not noticed the failover | Every read also waits for the global outbox |

**Rejected.** On paper: reading the cursor again after the query, because a refill can finish between the two.

**Cost.** Two more queries for each history call on PostgreSQL. With shards, a read of one meeting and each finished recording also write a barrier to the global group. Neither was measured. [Two primaries](two-primaries-give-stale-read.md) needed a further fix.

**Tests.** `TestHistoryCallFailsIfServerChangesAfterBarrier`, `TestWaitForOneMeetingIncludesErasures`.
