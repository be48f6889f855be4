# ready-before-shards-are-loaded

**Found by** the model tester `shards`.

**How it showed.** With 1.2 million schedules in a shard, the documented rolling restart of the global controllers blocked new lessons for 20 s.

**Cause.** A controller was ready once it had read the global group, so the operator restarted the last one that had read the shards.

**Fix.** `/readyz` fails until the process has read every shard. A shard whose requests have all failed for 3 s does not count, because a dead shard must not block a rolling restart. Nor does a shard that is added after the first success.

**Cost.** Each step of a rolling restart includes the time to read the shards.

**Test.** `TestReplicaIsReadyOnceItHasReadEachShardThatAnswers`.
