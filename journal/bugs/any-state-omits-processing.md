# any-state-omits-processing

**Open.** Found by a model that [compared the API with BigBlueButton's reference](../platform-conformance.md#differences-that-remain).

**How it showed.** `getRecordings` with `state=any` omits a lesson that has no finished recording. `state=processing` lists it.

**Cause.** It is deliberate: programs for b5090c41 take a listed recording for playable.

**Test.** `TestAnyStateListsProcessingRecording`, expected to fail. `TestServeBigBlueButtonAPIOnRealCluster/SelectRecordings` asserts the documented omission, so a fix must change it too.
