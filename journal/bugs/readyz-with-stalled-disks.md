# `/readyz` was 200 while the store took no write

**Found by:** the model tester `operator`.

**Symptom:** With two of three disks stalled no join succeeded, and two controllers stayed ready.

**Cause:** The check read the last known leader.

**Fix:** Each controller commits an empty write every second, and is not ready while the last one has failed. That takes up to 6 s.

**Cost:** One Raft entry per controller and second.

**Test:** `TestLeaderWithStalledDatabaseIsNotReady`.
