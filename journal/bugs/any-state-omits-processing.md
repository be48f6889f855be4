# any-state-omits-processing

**Found by** a model that [compared the API with BigBlueButton's reference](../platform-conformance.md).

**How it showed.** `getRecordings` with `state=any` omitted a lesson that has no finished recording.

**Cause.** An absent `state` meant `any`, so `any` had to omit what a platform cannot play. BigBlueButton's default is `published,unpublished`.

**Fix.** That is the default, and `any` lists every state.

**Cost.** A program that passes `state=any` and plays whatever is listed must drop the parameter.

**Test.** `TestBigBlueButtonRecordingsInEveryState/AnyStateListsProcessingRecording`.
