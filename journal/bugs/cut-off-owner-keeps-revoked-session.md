# cut-off-owner-keeps-revoked-session

**Found by** a model, by reading.

**How it showed.** A meeting's owner that reached its shard but no global controller kept a revoked token's session, and admitted that token again, until the meeting had another owner.

**Cause.** Only the global group had the revocations, and an owner needs only its shard.

**Fix.** After its write to the global group, a revocation overwrites one key in each shard, which every gateway watches. The shards therefore do not grow. On real processes, the session ended after 0.1 and 0.4 s; before, it was still joined after 10 s.

**Rejected.** An owner that stops with a stale copy would end running lessons in every outage of the global group, which shards exist to survive.

**Cost.** One more write per shard for each revocation, which waits up to 1 s for a failed shard. If that write fails, a cut-off owner learns of the revocation only from the global group.

**Test.** `TestRevocationReachesGatewayThatReachesOnlyItsShard`.
