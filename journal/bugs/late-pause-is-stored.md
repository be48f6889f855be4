# late-pause-is-stored

**Found by** the model developer who fixed [partition-records-pause](partition-records-pause.md).

**How it showed.** If a network fault delayed a pause or a stop by under 1 s on its way to both the recorder and its forwarder, the media of that time was stored and played.

**Cause.** A session that ended within 1 s of its last confirmation kept all its media, because the recorder did not know when the roster had changed.

**Fix.** Before the commit that ends the recorder's session, the owner sends a last `session_check`: the time of the latest one, plus the time since on its own clock, unless that is [over 500 ms](stall-before-stop-is-unmarked.md). That is a lower bound of the commit's start on the recorder's clock. The owner answers no check during that commit. The recorder stores only the frames that arrived by its last confirmed time. Without the last check, the end is a marked gap.

**Rejected designs.** Neither was built. Discarding all unconfirmed media would cut up to 250 ms more from every pause. Cutting by a frame's time instead of its arrival would drop speech that lags after an uplink's stall.

**Cost.** One optional field. A pause omits the frames that were in transit at its commit, and those of one signaling delay before it. A recorder's termination loses up to 250 ms more.

**Test.** `TestMediaAfterABrieflyDelayedPauseIsNotStored`, `TestLastSessionCheckEndsAtTheStartOfASlowCommit`. `TestRecordingAgreesWithTheRosterUnderRandomFaults` now allows 2 ms after a period instead of 1 s.
