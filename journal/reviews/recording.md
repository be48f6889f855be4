# Changed tests of recordings and captions since b5090c41

The model tester `verify-recording` read each change of an existing test. It wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `TestFastAudioClockDelaysContinuousSoundOnlyUpToTheLimit` | Replaced. The lag's limit now holds only at the end of each pause | Accepted. The old limit required dropped speech. The new test also counts the speech, and another covers the limit of 10 s |
| `TestBucketKeepsImmutableObjects` | A second write has the same content | Accepted. S3 writes are now unconditional, and an object's name determines its content. The directory keeps the old assertion |
| Both tests of the orphans' retention | Replaced | Accepted. They required the deletion of other clusters' media. The new test keeps the limits of 89 and 91 days |
| `TestRecordingSurvivesStorageOutageAndRestartUntilItsRetentionEnds` | No longer updates the recording | Accepted. `TestReplayInAnyOrderRestoresRecordingsAndTheirUpdates` checks that updates outlast a further index |
| `TestRecorderIsNoMemberAndHasNoEvents` | Expects one event | Accepted. It still excludes every other event |
| `TestLastDepartureEndsTheRecordingAndKeepsNoLessonState` | Expects no further recording | The old test required the bug, but was the only one with the next recording's start time. `TestOnlyThePolicyRecordsAfterTheLastDeparture` now has that assertion |
| The playback benchmark | Its student is spotlighted | Accepted. This keeps the workload, because a silent student's camera is no longer stored |

The other changes follow signatures or add cases. `internal/promisecheck` is unchanged.
