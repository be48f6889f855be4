# defragmentation-lock-takeover

**Found by** the model tester `t3-ops`, as a regression of the lock that lets one member defragment at a time.

**How it showed.** After a follower was killed during its defragmentation and stayed down, no other member ever shrank its file.

**Cause.** The takeover had two puts of the lock in sibling transactions, which etcd refuses. It had no test. The new test also showed that a member learned of its own lock only in its next pass, because etcd evaluates nested comparisons before any write.

**Fix.** The puts are in the two branches of one transaction, and a read follows them.

**Test.** `TestDefragmentationLockIsTakenOverAfterItsTimeout`.
