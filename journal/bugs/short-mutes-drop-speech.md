# short-mutes-drop-speech

**Found by** a model tester of the forwarder's fixes, with real browsers. It is a regression of [uplink-replay-after-adoption](uplink-replay-after-adoption.md).

**How it showed.** After two mutes of 350 ms, a drain dropped a Firefox speaker's audio for about as long as both mutes.

**Cause.** A browser's audio timestamps stand still during a mute. The forwarder took a pause of under 500 ms for queueing on the uplink, so the successor extrapolated too far, and rejected new speech as replayed.

**Fix.** Enabling a source restarts its clock, and the forwarder reports that at once.

**Cost.** Two control events per short mute, as for a long one.

**Test.** `TestSuccessorAcceptsAudioAfterMutesBelowClockIdleTimeout`.

**Since replaced** by [payload types per transport](../uplink-freshness.md).
