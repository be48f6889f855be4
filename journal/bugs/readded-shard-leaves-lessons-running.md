# A shard that was added again left lessons running

**Found by** the model tester `restore`.

**How it showed.** After a restore had dropped a shard, and it was added again during a database outage, 10 of 10 ended lessons were listed as running.

**Cause.** Its earlier cursor made the ingester skip the wait for its sources, so leaves preceded their joins.

**Fix.** Every term of a shard checks the sources' cursors.

**Cost.** One query per source and term.

**Test.** `TestNewShardInsertsItsEventsAfterThoseOfItsSource`.
