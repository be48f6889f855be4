# SIGTERM did not stop a controller without a quorum

**Found by:** the model tester `operator`.

**Symptom:** A controller that had passed the gate did not exit in 45 s, and the others could not start without its answer.

**Cause:** etcd's `Close` waits until the server is ready or stopping.

**Fix:** A member that was never ready stops the server first.

**Cost:** None.

**Test:** `TestMemberThatNeverHadQuorumStops`.
