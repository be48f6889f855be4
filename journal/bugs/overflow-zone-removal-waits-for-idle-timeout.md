# overflow-zone-removal-waits-for-idle-timeout

**Found by** the model tester `shards`.

**How it showed.** The removal of a running overflow zone without meetings outlasted the timeout of `cluster apply`.

**Cause.** The removal needs the zone stopped, and a leaving zone waited for `overflow_idle_timeout` like a drained one.

**Fix.** A leaving zone stops as soon as it has no meetings. A drained one still waits, because its operator may undo the drain.

**Test.** `TestLeavingZoneStopsWithoutIdleTimeout`.
