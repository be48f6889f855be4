# Nodes of a removed zone never expired

**Found by:** the model tester `operator`.

**Symptom:** Their meetings could not end, and after a restore each election stopped all joins for 60 s.

**Cause:** The failover machine visited only the configured zones.

**Fix:** It fences the stored nodes of every other zone, and that zone. They expire after one zone lease, and the confirmation of the witnesses or `lease.outage_duration`.

**Cost:** None.

**Test:** `TestMembersOfRemovedZoneExpireAfterOneZoneLease`.
