# progress-reaches-other-watches

**Found by** the model tester `verify-control`, by reading, before a release. It has not shown on real processes.

**How it would show.** A watch that is catching up takes a later revision for its own, and skips events if its connection ends just then. While any watch catches up, the revocations are confirmed late.

**Cause.** The check of the revocations' age requests a progress notification. etcd's client passes that to every watch on the same stream, and the creation of a new watch can overtake it.

**Fix.** That watch has its own stream.

**Cost.** One more gRPC stream per gateway.

**Test.** `TestFreshnessSendsNoProgressToOtherWatches`.
