# A delayed PUT overwrote a later one

**Found by:** the model tester `suspects`.

**Symptom:** A PUT that had got 503 reached the leader 5 s late, and removed the ban that an acknowledged PUT had stored.

**Cause:** Nothing in the request said when it had begun. Drains had the same flaw, and a DELETE missed a schedule whose write was in flight.

**Fix:** The caller first gets a ticket with the leader's epoch and time. The leader refuses a ticket of another term, or one older than that of a write to the same meeting or drain target; a caller that still waits then gets a new one. Writes to one target run one after another. Callers of earlier releases send no ticket and are not protected.

**Attempts:** Checking the request's context was rejected on paper: gRPC's deadline is relative, so it starts again at the late arrival.

**Cost:** One more round trip per schedule or drain request. Not measured.

**Test:** `TestDelayedWriteDoesNotOvertakeLaterWrite`, `TestWriteWaitsForUncommittedWriteToItsTarget`.
