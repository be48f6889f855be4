# gateway-never-ready

**Found by** a model developer, from a failure of `audio_loss.test.js` on a loaded machine.

**How it showed.** A new gateway acquired its lease, but its `/readyz` stayed 503. It recurred in 1 of 312 starts under load.

**Cause.** By reading: on the event `Acquired`, the gateway read the lease again. If it had just lapsed and was renewed before the next check, no event corrected the status.

**Fix.** The status follows the events, as a forwarder's does.

**Test.** `TestLapseDuringAcquiredEventLeavesGatewayReady`.
