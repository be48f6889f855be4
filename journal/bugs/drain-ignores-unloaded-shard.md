# drain-ignores-unloaded-shard

**Found by** the model testers `shards` and `restore`.

**How it showed.** A shard had no quorum, and the global leader changed. `galemeet drain` printed "has no meetings" for a forwarder with a running lesson, and `status` showed 0.

**Cause.** The leader's status omitted the meetings of a shard that it had not read, and did not say so.

**Fix.** The status has `is_incomplete`. `galemeet status` lists that as a problem, and `drain` waits, and fails at its timeout. The status is not refused, because it is how an operator finds the failed shard.

**Cost.** No drain completes while a shard has been unavailable since the leader's election.

**Test.** `ServeOtherShardDuringOutage` in `TestShardMeetingsOnRealCluster`.
