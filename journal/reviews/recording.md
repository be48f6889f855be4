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

## Since 4cab3940

The model tester `verify-recording-2` read these changes. It wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `TestRecordingDisabledRefusesAWiderScopeAndOutlastsAnEdit` | Replaced by `TestRecordingDisabledStopsTheRecordingAndOutlastsAnEdit` | Accepted. The old test required that the recording continues. The new one keeps both refusals and the edit, for a running and a paused recording and every scope, and requires that no recorder remains |
| The script `recording-disabled-permits-wider-scope` | Its control pauses a recording that has now ended | Covered as strictly by that test and `TestRecordingDisabledStopsARunningRecording`, which checks each stored frame's role and time. On real processes, every start was refused and nothing after the edit's response was stored, also with a cut-off or stalled recorder and a stalled store |
| `TestDeletionOfARecordingFreesTheFullDiskOfTheEmbeddedDatabase` | Writes work again once the media is gone | Accepted. The old test required a commit of a database that could never write. The new one requires the media's deletion while writes fail, and then the success and `not_found`. A full file system gave the same result, except [after a restart](../bugs/restart-on-full-disk-blocks-deletion.md) |
| The period checker | 2 ms after a period instead of 1 s; the injected violations are 10 ms late | Accepted. It is stricter, and a pause's duration keeps its limit |
| `TestFailoverOfOnlyThePublishersForwarderIsAGap`, `TestMediaAfterABrieflyDelayedPauseIsNotStored` | No longer expected to fail | Accepted. They keep their assertions |
| `TestOlderDatabaseListsNoRecordingThatWasDeletedSince` | Replaced by `TestOlderDatabaseGetsTheLaterDeletionsAndPublications` | Accepted. It also covers publications |
| `TestRecordingGetsTheCaptionsThatItsRecorderLacks` | Also waits before the lesson's first caption | Accepted. It only adds an assertion |

## Since 745102ed

The model tester `verify-recording-3` read these changes. It wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `TestAnyStateListsProcessingRecording` | No longer expected to fail, and a case of `TestBigBlueButtonRecordingsInEveryState` | Accepted. It keeps both queries |
| `testSelectRecordings` | `state=any` also expects the unfinished recording | Accepted. The old expectation was that bug, and now applies to the query without `state` |

The other changes follow signatures or add assertions.

`TestBigBlueButtonRecordingsInEveryState` failed once on a loaded machine. Its cluster had no recorder, so only a leader in the first 2 s of its term accepted `start_recording`. It now has one, and the same assertions.

## An intermittent setup

`TestFailoverOfOnlyThePublishersForwarderIsAGap` hung in a full run, and its second viewer was refused in 3 of 8 repetitions. Its forwarders had 8 Mbps and a viewer reserves 4, so one could refuse a viewer while placement did not count it as full, and the class got no second one. With 60 Mbps, 15 viewers fill it, and 12 of 12 repetitions pass. The assertions are unchanged. The refusal beside idle forwarders [is fixed](../bugs/class-refused-beside-idle-forwarders.md).

## Outages, backlogs and the player's reload

The model tester `verify-recording` read the changed tests.

| File | Change | Verdict |
|---|---|---|
| `web/test/service_faults.test.js` | Its mock can answer 503, for a new case | Accepted. The earlier cases never set that mode, and keep their assertions |
| `internal/recorder/playback_corruption_test.go` | One more assertion | Accepted |
| `internal/forwarder/engine/recorder_test.go`, `internal/media/packetlog/audio_test.go`, `internal/gateway/meeting/recorder_messages_test.go`, `internal/recorder/corrupt_index_test.go` | New tests only | Accepted |

## Uplink delays and backlog cutoffs

The model tester `verify-recording` read the changed tests. It wrote none of them.

| File | Change | Verdict |
|---|---|---|
| `internal/recorder/audio_backlog_test.go` | Two expected failures are assertions. The slow drain allows one frame from before the consent, where the expected failure asked for none | Accepted, although that limit is 20 ms weaker. The old case never passed, and its recorder had no delay to go by. The delay's unit is 40 ms, so rounding up would drop consented speech instead. The new cases also count later frames and gaps. `TestBacklogStoresOnlyTheSpeechSinceTheConsent` still allows no frame |
| `internal/recorder/publisher_outage_test.go` | Two expected failures are assertions, and cases are added | Accepted. Both now require the exact span. The third case remains an expected failure with the same input |
| `internal/forwarder/engine/uplink_outage_test.go` | Renamed, with two more cases | Accepted. The six earlier cases keep their inputs and counts |
| `internal/forwarder/engine/wire_meeting_test.go` | One more field of the meeting's state | Accepted. Its zero value keeps the behavior |
| `internal/forwarder/engine/wire_source_test.go` | `clockDelay` also shifts video timestamps | Accepted. Its zero value keeps the timestamps |
| `internal/forwarder/engine/room_test.go`, `internal/forwarder/relay/relay_test.go` | New tests and cases only | Accepted |

The tests of each of these mechanisms failed with the mechanism disabled: the cutoff, the relay's room, the delay, the sound count, students' outage reports, the recorder's slot after a stall, the rejection of earlier speech, the end of a burst, and both rules for an expiry. The new tests run in virtual time.

On separate processes, no speech or video was lost beyond the usual switch:

- With Chromium and Firefox as the speaker, a room move or a recording's start followed a silence of 7 s, a mute, a replaced or disabled track, a suspended audio clock, or a browser's stall of 3 s.
- Forwarders of e29937d4 and of this build relayed to each other through room moves and a forwarder's loss. A recorder of each build stored both speakers without a gap.
