# partial-picture-admits-replay

**Found by** a model tester of the forwarder's fixes, on real processes. The fix of [uplink-replay-after-adoption](uplink-replay-after-adoption.md) was incomplete.

**How it showed.** A forwarder was killed 1.5 s after a camera's start, and the publisher's path repeated its datagrams to the successor. Viewers got old pictures as new.

**Cause.** The rejected timestamps began after the reported one. A report can precede the last packet of its picture, and the one at a stream's start always does. The rest of that picture started the successor's log, which then accepted everything after it.

**Fix.** The range includes the reported timestamp. It costs nothing.

**Test.** `TestSuccessorRejectsReplayFromTheRestOfTheReportedPicture`.

**Since replaced** by [payload types per transport](../uplink-freshness.md).
