# slow-disk-refuses-schedule-writes

**Found by** the model testers `control` (the symptom) and `verify-control` (the cause).

**How it showed.** While each `fsync` of all global controllers took 200 ms, every import of 1,000 schedules got status 503, although it was stored. At 350 ms, so did imports of 100. The manual says only that changes are slow then. At 100 ms, imports succeeded.

**Cause.** `LeaderConnection` ends each attempt after 1 s, to abandon a paused leader. A write and the confirmation of the leadership took longer. Each repetition wrote all schedules again, so none was faster: one request caused 5,000 writes.

**Fix.** Writes of schedules and drains pass `SlowLeaderOption`. After 1 s, their attempt continues until another replica leads, or until the call's deadline of 5 s. An import of 1,000 now takes 2.3 s at 200 ms and 4.6 s at 350 ms, and three concurrent ones succeed within 13 s (one run, real processes on one machine).

**Cost.** A write that waits beyond 1 s asks the other replicas every 50 ms whether they lead. The longest write beside a failing leader is about unchanged (one run each):

| Fault of the leader | Before | After |
|---|---|---|
| Pause | 0.70 s | 0.55 s |
| `fsync` hangs | 1.74 s | 1.81 s |
| Cut off from all nodes | 0.92 s | 0.92 s |
| Cut off from its group | 0.77 s | 0.85 s |

Other calls keep the limit of 1 s. At 350 ms, single reads of schedules beside an import failed before the fix; that was not examined.

**Test.** `TestCallWaitsForSlowLeaderUntilAnotherReplicaLeads` and `TestWriteWaitsForSlowLeader`, which both failed without the fix.
