# unpublished-recording-is-republished

**Found by** the model tester `reports`.

**How it showed.** `publishRecordings` with `publish=false` ran during a lesson's second recording. When that was ready, the `recordID` was published again.

**Cause.** The call changed only the parts that were ready.

**Fix.** The update is stored for the whole lesson, and applies to each of its recordings before that is finished.

**Cost.** One row per update.

**Test.** `TestUnpublishingALessonCoversItsUnfinishedAndLaterRecordings`, and `ManageRecordings` in `TestServeBigBlueButtonAPIOnRealCluster`.
