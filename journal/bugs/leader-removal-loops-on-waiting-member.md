# leader-removal-loops-on-waiting-member

**Found by** the model tester `shards`.

**How it showed.** The leader was to be replaced while the remaining member with the lowest Raft ID waited for disk space. The change never completed, and 70 terms ended in 40 s.

**Cause.** `removeVoter` always transferred the leadership to that member, whose process answered. Raft drops proposals during a transfer, which ended the term, and the next term repeated it.

**Fix.** The successor is a random one of the remaining voters that are ready, which includes having applied a recent write. Without one, the change waits and says why. A resignation or stop also skips learners and disconnected members, each of which cost 1 s without writes. With the tester's script, the change completes and joins take 52 ms at p50.

**Test.** `TestLeavingLeaderTransfersOnlyToReadyMember`.
