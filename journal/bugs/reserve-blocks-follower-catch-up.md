# The disk reserve kept a follower from catching up

**Found by:** the model tester `tester-operator`.

**Symptom:** A follower that had missed over 5,000 entries never caught up, and stayed ready. The other follower's next restart stopped all writes.

**Cause:** The leader's snapshot is a third copy beside the database and the reserve. etcd does not exit if it lacks the space, so the reserve was never released.

**Fix:** The member releases the reserve while etcd receives a snapshot. `/readyz` now fails on a member that does not apply writes (`readyz-with-stalled-disks.md`).

**Cost:** The member has no reserve until the next maintenance pass, up to a minute after the snapshot.

**Test:** `TestReserveYieldsToIncomingSnapshot`.
