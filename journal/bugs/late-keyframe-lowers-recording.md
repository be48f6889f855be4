# late-keyframe-lowers-recording

**Found by** a run of all tests on a loaded machine: `TestRecordingOfCameraAndScreenStartsAtFullResolution` got a first picture of 180p.

**How it shows.** If a keyframe waits 400 ms on its uplink, the recording gets only its base layer. With a publisher that delays its keyframes by 450 ms, real processes showed that in 3 of 3 runs.

**Cause.** The [count of that wait](downshift-discards-keyframe.md) also applied to recorders, which have no deadline. Without the count, the same three runs passed.

**Fix.** A recorder's tiles have no link rate for the selection of a keyframe's layers. The delayed publisher passes 4 of 4 runs.

**Cost.** A congested recorder gets a keyframe's upper layers until the allocation lowers its tile.

**Test.** `TestRecorderGetsEveryLayerOfAKeyframeThatWaitedOnTheUplink`. The test that found it now waits for the publishers' estimates instead of 3 s. It still fails, in 2 of 2 runs, if a recorder starts at the default estimate.
