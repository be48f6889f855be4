# short-first-lease

**Found by** CI, as a rare failure of `TestControllersRestartInTurnAndNodeResumesWithoutGlobalLeader`.

**How it showed.** A node's 2 s lease expired 0.1 to 0.3 s after it was announced, or during a rolling restart of the zone controllers. With 24 copies of the test on one core, 9 of 119 runs failed.

**Cause.** A controller's first zone lease lasts a fifth of `zone_duration`, and grows with each renewal. Node grants end within it, so they lasted 0.5 to 1 s for a node that renews every 0.5 s and reads the answer at its next renewal. The controller was already ready, so a rolling restart put all three into that state. With the default settings, even the first zone lease exceeds `node_duration`.

**Fix.** A node without a lease gets no grant while the zone lease covers less than `node_duration`. A controller becomes ready once it can grant the longest node lease. Then 149 of 149 runs passed.

**Cost.** By its constants, a controller is ready 0.1 s later with the default settings. With a `node_duration` of 2 s, readiness and a zone's first leases come 1.5 s later.

**Failed attempt.** Withholding every shortened first grant also delayed the gateways by 0.1 s with the default settings, for no gain. That changed the fault which the seed of `TestQuarantineCoversAnIncarnationFromItsRegistration` draws.

**Test.** `TestFirstLeaseHasFullDurationWhileTheZoneLeaseGrows`, `TestControllerIsNotReadyBeforeItGrantsFullLeases`.
