# An inherited erasure deleted a later session

**Found by** the model tester `verify-history`. The second fix of [failover-after-restore-has-no-gap](failover-after-restore-has-no-gap.md) caused it.

**How it showed.** A store was created a day ahead, and a participant was erased. After a `bootstrap` with the true time, that participant attended again. A failover to a standby from before the erasure then deleted the new session, in 2 of 2 runs.

**Cause.** The copy of the erasure sorted after the commits, so the refill inserted it in a later batch. A stored row with an earlier time and a lower revision counts as earlier, whatever its generation. An event that follows the tombstone is judged by its generation too.

**Fix.** The copies sort before every commit.

**Limit.** A shard's refill does not wait for the global group's, so with the same three faults it can still insert the session first. This is from reading the code.

**Cost.** None.

**Test.** `TestRefillKeepsSessionThatFollowsInheritedErasure`.
