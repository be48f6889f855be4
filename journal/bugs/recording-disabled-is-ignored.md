# recording-disabled-is-ignored

**Found by** the model testers `access` and `recording`.

**How it showed.** A lesson was recorded after a `PATCH` with `recording_disabled`, or a repeated BigBlueButton `create` with `record=false`. A teacher could widen a running recording's scope under it. A `PUT` without the policy lifted it.

**Cause.** The gateway read the flag from the current schedule, and the roster ignored every refusal while a recorder ran. A `PATCH` validated only its own fields, and `create` skipped the flag if `record` was stored.

**Fix.** The flag is in the roster's head until the lesson ends. It stops the lesson's recording, and refuses every start. The leader validates the merged policy, and `create` clears `record`.

**Rejected and wrong guesses.** The first fix kept a running recording, as the API of b5090c41 promised. A school that withdrew its consent then got a 200, and was still recorded.

**Cost.** One stored field. A portal can no longer use the flag to forbid only further starts. A `PATCH` that would leave both `record` and `recording_disabled` gets 400.

**Test.** `TestRecordingDisabledStopsTheRecordingAndOutlastsAnEdit`, `TestRecordingDisabledStopsARunningRecording`, `TestRecordingDisabledCancelsARecordingThatHasNotStarted`, `TestPartialUpdateValidatesTheMergedPolicy`, `TestServeBigBlueButtonAPIOnRealCluster/DisableRecordingByRepeatedCreate`.
