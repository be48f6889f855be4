# early-check-admits-replay

**Found by** a model tester of the forwarder's fixes, on real processes. The fix of [uplink-replay-after-adoption](uplink-replay-after-adoption.md) was incomplete.

**How it showed.** After a kill, a publisher's check reached the successor before the gateway's list of publishers, and its path repeated earlier datagrams. A viewer got 92 to 298 packets twice.

**Cause.** The successor forgot the rejected timestamps whenever a stream became routed, taking that for the end of a mute. The first route is none.

**Fix.** It forgets them when a route ends. For a source that is already off at the adoption, the gateway passes no clock on. Its cost was not measured.

**Test.** `TestSuccessorRejectsReplayIfTheCheckPrecedesTheRoute` and `TestSuccessorGetsNoClockOfDisabledSource`. The engine's test client omits those clocks as a gateway does.

**Since replaced** by [payload types per transport](../uplink-freshness.md).
