# undo-ignores-drained-zone

**Found by** a model review.

**How it showed.** `drain --node N --undo` printed "takes meetings again" while its zone was drained.

**Cause.** The command did not read the zone's state.

**Fix.** It names the zone and its state.

**Test.** `TestServeMeetingsOnRealCluster/ScheduleAndDrain`.
