# The leader was unready until the zone controllers started

**Found by** the script of the model tester `restore`, which starts the global controllers after a restore, waits for their `/readyz`, and then restores the shards.

**How it showed.** The wait never ended: the leader answered `failover is suspended`.

**Cause.** The leader was unready from 1.5 s after the start of a term without zone controllers. On b5090c41 a wait could end within that time. The later wait for unread shards outlasts it.

**Wrong guess.** [A review](../reviews/history.md#readiness-during-a-restore) held the 503 for right. But b5090c41's manual says that a global controller is ready while the store takes writes, and orders the global controllers first.

**Fix.** The leader is unready only after it has lost the zone controllers within its term.

**Cost.** A leader that has never reached them is ready. Their own alerts remain, and it still resigns if the forwarders reach them.

**Test.** `TestGlobalControllersAreReadyBeforeZoneControllersStart`, `TestOnlyLostContactWithZoneControllersIsAnError`.
