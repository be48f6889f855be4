# start-overtakes-recording-disabled

**Found by** the model tester `verify-recording`, after a lead of the model tester `recording`.

**How it showed.** A teacher's `start_recording` followed the 200 of a `PATCH` with `recording_disabled` at once. 27 of 40 were acknowledged, and those recordings kept running. After a wait of 1 s, none of 20 was.

**Cause.** The global leader answers an edit before the lesson's owner has the new assignment.

**Fix.** Before a start, the owner also reads the schedule from the leader. None of 20 starts was then acknowledged.

**Cost.** One more call to the leader per start or resumption, within the same 1.5 s. An owner that gets no answer still decides by its assignment, so that a lesson can be recorded without a leader.

**Test.** `TestStartRightAfterRecordingDisabledIsRefused`.
