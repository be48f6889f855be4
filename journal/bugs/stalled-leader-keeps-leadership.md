# stalled-leader-keeps-leadership

**Found by** the model tester `core-10`.

**How it showed.** While `fsync` of only the global leader's database file hung, no schedule could be written for 10.9 to 11.5 s (3 runs). A blocked leader should transfer its leadership within 7.5 s.

**Cause.** Raft's log and heartbeats still worked. The term ended after one write's timeout of 5 s, and the leader resigned only after the next term's start had timed out too.

**Fix.** The leader resigns once its member has applied none of its committed entries for 5 s. Resigning at every timed-out write would also move the leadership of a store that is merely overloaded. The tester's script now shows 5.1 s (one run).

**Cost.** Four reads of two counters per second, unmeasured.

**Test.** `TestLeaderWithStalledDatabaseResignsBeforeItsOwnWriteFails`, which failed without the fix.
