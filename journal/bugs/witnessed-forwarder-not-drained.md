# witnessed-forwarder-not-drained

**Found by** the model tester `tester-core`.

**How it showed.** With two zone controllers down, SIGTERM moved nothing, and the forwarder exited under its class.

**Cause.** Drains skipped every unavailable forwarder.

**Fix.** They skip only one that is silent or has registered again.

**Cost.** Not measured.

**Test.** `TestForwarderWithoutZoneControllersIsDrainedUnlessItIsSilent`.
