# start-overtakes-recording-disabled

**Found by** the model tester `verify-recording`, after a lead of the model tester `recording`.

**How it showed.** A teacher's `start_recording` followed the 200 of a `PATCH` with `recording_disabled` at once. 27 of 40 were acknowledged, and those recordings kept running. After a wait of 1 s, none of 20 was.

**Cause.** The global leader answers an edit before the lesson's owner has the new assignment.

**Fix.** Before a start, the owner reads the stored assignment. A first fix asked the leader, after which none of 20 starts was acknowledged, but [a cut-off owner](stale-owner-keeps-banned-member.md) got no answer.

**Cost.** One read of the meeting's shard per start or resumption, within the same 1.5 s.

**Test.** `TestStartRightAfterRecordingDisabledIsRefused`.
