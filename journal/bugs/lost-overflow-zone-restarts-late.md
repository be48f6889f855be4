# lost-overflow-zone-restarts-late

**Seen** in one run on b5090c41, and listed by a model in the review of its bugs. A running overflow zone with a boot time of 22 s died, and served again 84 s later, although joins were refused throughout.

**Cause.** Demand repeated the start only of a running zone that this leader had not started. Any other had to be without a forwarder for a minute, and be stopped, first.

**Fix.** The loss of its last forwarder makes a zone's start incomplete, so demand runs `start_command` again at once. The next zone starts too, as before.

**Cost.** One needless `start_command`, which is idempotent, if the zone was only cut off.

**Test.** `TestDemandRestartsRunningZoneThatHasDied`.
