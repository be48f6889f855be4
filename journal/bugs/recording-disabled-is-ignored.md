# recording-disabled-is-ignored

**Found by** the model testers `access` and `recording`.

**How it showed.** A lesson was recorded after a `PATCH` with `recording_disabled`, or a repeated BigBlueButton `create` with `record=false`. A teacher could widen a running recording's scope under it. A `PUT` without the policy lifted it.

**Cause.** The gateway read the flag from the current schedule, and the roster ignored every refusal while a recorder ran. A `PATCH` validated only its own fields, and `create` skipped the flag if `record` was stored.

**Fix.** The flag is in the roster's head until the lesson ends. It refuses a start, a resumption and a wider scope, and cancels a recording that waits for its first member. The leader validates the merged policy, and `create` clears `record`.

**Rejected and wrong guesses.** Stopping a running recording was not done: the API promises that the flag stops none, and `stop_recording` exists.

**Cost.** One stored field. A `PATCH` that would leave both `record` and `recording_disabled` gets 400.

**Test.** `TestRecordingDisabledRefusesAWiderScopeAndOutlastsAnEdit`, `TestRecordingDisabledCancelsARecordingThatHasNotStarted`, `TestPartialUpdateValidatesTheMergedPolicy`, `TestServeBigBlueButtonAPIOnRealCluster/DisableRecordingByRepeatedCreate`.
