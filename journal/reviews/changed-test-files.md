# Changed test files

The model tester `verify-transport` read the removed lines of these 99 files, from b5090c41 to e29937d4. It wrote none of the changes, and judged them by reading. The other pages of this directory have further files, and more detail by the name of a test.

Nothing had to be restored. Four files require less of the product than before: `simulation_test.go`, `difficult_links_test.go` and `backoff_test.go` mark an open bug of the README, and `storage_test.go` follows a changed interface.

| File | Removed | Verdict |
|---|---|---|
| `client/handshake_address_change_test.go` | An expected failure at a round trip of 600 ms | Stricter: that case must pass, and the expected failure is a new case at 650 ms |
| `client/slot_status_test.go` | A test's name. The test now begins with a status from the gateway | As strict after such a status. Without one, the old behaviour was a bug, and a new test requires the opposite |
| `deploy/prometheus/alerts_test.yml` | The count of 29 firing alerts | As strict: exactly 30, with the new alert |
| `internal/auth/token_id_test.go` | Two expected references without `IsVerified` | As strict: exact comparisons with the new field |
| `internal/budget/budget_test.go` | An expected CPU share of 0.87 | As strict: 0.79 with the same tolerance, because the capacity [was lowered](../bugs/admission-leaves-no-margin.md) |
| `internal/captions/captions_test.go` | A key file without a byte order mark | Stricter: the same file with a mark must give the same header |
| `internal/database/database_test.go` | The assertion that a restore keeps any existing database. Two URL cases were only realigned | The old test required the loss of the backup's history. `TestRestoreKeepsEveryEventOrRefuses` covers a newer file, and `TestBackupRestoresEmbeddedDatabase` a missing one |
| `internal/events/eventdb/captions_test.go` | The earlier call of `EraseParticipant` | As strict: only the signature changed |
| `internal/events/eventdb/erasure_test.go` | The earlier call of `EraseParticipant` | As strict: only the signature changed |
| `internal/events/eventdb/eventdb_test.go` | Calls of `Replay` and `EraseParticipant`, and a loop over prefixes | Stricter: more IDs, and excluded schools. The range of a replay is tested on `CheckReplay`, which the API calls first |
| `internal/events/eventdb/quality_test.go` | A direct erasure | Stricter: the erasure is an event, as in the product, and a later session must not bring the summary back |
| `internal/events/ingest/ingester_test.go` | An erasure without a time, and a nil registry | As strict: the same histories are required |
| `internal/events/webhook/sender_test.go` | Calls of `NewSender` and `Resend` | As strict: their successors, with the same assertions |
| `internal/forwarder/engine/batching_test.go` | A deferral of two pictures, and 12 lost reports | As strict: the second picture [caused freezes](../bugs/admission-leaves-no-margin.md), and the burst grew to 16 reports |
| `internal/forwarder/engine/overload_test.go` | Three cost factors, and an unconditional limit of the mean layer | Stricter: six factors. The old three keep every assertion |
| `internal/forwarder/engine/privacy_test.go` | A limit of 21 keyframe requests | Stricter: 11 |
| `internal/forwarder/engine/simulation_test.go` | The requirement of under 18% padding | **The product got worse**, and the test was right. The limit stays, as an expected failure that also fails above 19.5%. The README lists `saturated-loop-pads-more` |
| `internal/forwarder/engine/wire_client_test.go` | A fixture's line without `IsRecorder` | As strict: false by default |
| `internal/forwarder/engine/wire_meeting_test.go` | A fixture's lines without the recording's scope | As strict: false by default |
| `internal/forwarder/engine/wire_source_test.go` | A fixture's header without a transport sequence number | As strict: absent by default |
| `internal/gateway/admin/records_test.go` | A helper's line | As strict: moved into a second helper |
| `internal/gateway/admin/revocation_test.go` | The earlier call of `buildWrite` | As strict: only the signature changed |
| `internal/gateway/bigbluebutton_test.go` | Five realigned fields, and one query | Stricter: the query adds an overlong ID, and one of two recordings is pending when it is unpublished |
| `internal/gateway/change_benchmark_test.go` | The earlier call of `Pool.Open` | As strict: only the signature changed |
| `internal/gateway/chat_benchmark_test.go` | The earlier call of `Pool.Open` | As strict: only the signature changed |
| `internal/gateway/httpapi/access_test.go` | A check of the status alone | Stricter: the body too |
| `internal/gateway/httpapi/handler_test.go` | Expected claims without the issuer, and a fixture's line | As strict: an exact comparison with the new field |
| `internal/gateway/join_benchmark_test.go` | The earlier call of `Pool.Open` | As strict: only the signature changed |
| `internal/gateway/lesson_model_gateway_test.go` | Fakes with earlier signatures and fewer fields | As strict: no assertion changed |
| `internal/gateway/lesson_model_operations_test.go` | The exclusion of rejoins of a removed lesson | Stricter: it generates those, and rejoins after a lesson's end |
| `internal/gateway/lesson_model_rules_test.go` | Rules for adoptions, deleted lessons and rejoins | As strict: the comparison stays exact. Some rules changed after failing seeds, and [each rule has a verdict](lessons.md#the-reference-model) |
| `internal/gateway/lesson_model_test.go` | The loops over seeds and faults | Stricter: the same 100 seeds, and 10 that once failed |
| `internal/gateway/meeting/absent_teacher_test.go` | `allow_to_speak` without a preceding `reset_permission` | The student's case relied on a bug. The teacher must still be muted after both actions |
| `internal/gateway/meeting/chat_test.go` | References to the single chat budget | As strict: that of shard 0 |
| `internal/gateway/meeting/fake_client_test.go` | The earlier call of `ParseMessage`, and a positional literal | As strict: only the signature changed |
| `internal/gateway/meeting/fake_cluster_test.go` | Fakes with earlier signatures | As strict: no assertion changed |
| `internal/gateway/meeting/join_test.go` | A store outage from the last leave on | As strict: it begins after the commit that now ends the lesson. The assertions are the same |
| `internal/gateway/meeting/lesson_test.go` | The renewed session ID in the helper `rejoin` | As strict: a rejoin is a new session, and the tests of renewals use `renewJoin` |
| `internal/gateway/meeting/lobby_decision_test.go` | Two calls of `rejoin` | As strict: `renewJoin` sends the same join as before |
| `internal/gateway/meeting/media_test.go` | A wait of 3 s in virtual time | Stricter: 2.5 s |
| `internal/gateway/meeting/operator_test.go` | The whole file: a read without a commit | It required a stale answer, and that option is gone. `TestDeposedOwnerDescribesNoRoster` requires the opposite |
| `internal/gateway/meeting/revocation_test.go` | A fake that compared only the token's ID | As strict: it also compares the issuer's |
| `internal/gateway/meeting/timetable_test.go` | A local constant's name | As strict: the constant moved |
| `internal/gateway/proxy/proxy_test.go` | Earlier calls of `Pool.Open` and `Serve` | As strict: the fake drops input only on request |
| `internal/gateway/proxy/timeout_test.go` | The earlier call of `Pool.Open` | As strict: only the signature changed |
| `internal/gateway/public_server_test.go` | Calls without a shard | As strict: the same limits for shard 0 |
| `internal/gateway/release_test.go` | The exit of the first controller, in an expected failure | Stricter: of every controller |
| `internal/gateway/revocation_test.go` | Two helpers, and an expected failure without the history | Stricter: that case must pass, the passing one also loses the store's disks, and the expected failure loses both |
| `internal/gateway/shards_test.go` | A pattern of `status`, and a helper's receiver | Stricter: the pattern also requires a warning |
| `internal/gateway/socket/socket_test.go` | Options without `IsReconnection` | As strict: no connection counts as one |
| `internal/gateway/teaching_test.go` | The apostrophe before the option `-1` in a CSV file | As strict: an exact comparison. The apostrophe corrupted a number, and `=Zoë` keeps its own |
| `internal/globalcontroller/core/fallback_relay_test.go` | No successor after a fallback's first failure | As strict: the old assertions follow the second failure |
| `internal/globalcontroller/core/restoration_test.go` | A lookup without `NeedsSession` | As strict: it stands for a resume, for which the router sets that field |
| `internal/globalcontroller/empty_restore_test.go` | A helper's return statement | As strict: the helper was split |
| `internal/globalcontroller/schedules_test.go` | Fixtures without search slots or a title | As strict: the setup moved into a helper |
| `internal/globalcontroller/stale_answer_test.go` | The absence of a deleted schedule's key | As strict: exactly one key, which is a tombstone |
| `internal/globalcontroller/timetable/index_test.go` | One count per caller | As strict: the sum of its two parts |
| `internal/lesson/lesson_test.go` | An expected lesson without `Status` | As strict: an exact comparison with the new field |
| `internal/loadtest/link/queue_test.go` | The drop of a shrinking queue's tail | Stricter: [Linux keeps that backlog](../bugs/emulator-drops-backlog.md) |
| `internal/loadtest/simulator/backoff_test.go` | The passing seed of `freezes-are-brief`, and two expected failures | Stricter for those two: 8 seeds must pass, and at most 2 of 24 others fail. **`freezes-are-brief` no longer requires timely downshifts**: its seed passed by chance, beside an expected failure of the same scenario. Its other criteria must now hold on 24 seeds, of which 12 may have a late downshift |
| `internal/loadtest/simulator/bandwidth_test.go` | An alternative of an expected failure's pattern | Stricter: a broken check 9 is no longer accepted |
| `internal/loadtest/simulator/difficult_links_test.go` | The requirement of at most 74 slow downshifts | The test was right, but passed only on the wrong emulator. The limit stays, as an expected failure that also fails above 220. The README lists `drop-beside-download-late-downshift` |
| `internal/loadtest/simulator/regression_test.go` | A call of `requirePassedReport`, and a comment | Stricter: `requireNoFailure` still makes that call, and each known bug needs a limit |
| `internal/loadtest/simulator/separate_links_test.go` | An expected failure with any number of freezes | Stricter: at most 300 |
| `internal/loadtest/simulator/shared_link_test.go` | A local constant | As strict: it moved to the package |
| `internal/media/congestion/aggregation_test.go` | Four rates | Stricter: 22 rates, which include them |
| `internal/media/congestion/closed_loop_test.go` | The fixed size of probe packets | As strict: it is the default |
| `internal/pki/pki_test.go` | The byte order mark in an upgraded key file | As strict: an exact comparison. The shared reader drops the mark, and the keys are still parsed |
| `internal/providerexchange/exchange_test.go` | A file without a byte order mark or comment | Stricter: the same line after both |
| `internal/provision/machine_test.go` | A fixture's line without `IsLeaving` | As strict: false by default |
| `internal/quality/recorder_test.go` | Limits of 4 and 14 writes, and a summary's expiry during an outage | Both required the loss of summaries. The new count is exact at each step, and the entries must still be freed |
| `internal/recorder/audio_track_test.go` | A limit of the audio's lag at every frame | It required dropped speech. The same limit holds after each pause, all speech is counted, and an overlong backlog must be a gap |
| `internal/recorder/capture_test.go` | The earlier call of `WriteIndex` | As strict: only the signature changed |
| `internal/recorder/first_picture_test.go` | The earlier call of `WriteIndex` | As strict: only the signature changed |
| `internal/recorder/playback_benchmark_test.go` | A student without a spotlight, and a call of `WriteIndex` | As strict: a benchmark's fixture, which still stores that camera |
| `internal/recording/index_test.go` | The earlier call of `buildIndex` | As strict: only the signature changed |
| `internal/recording/storage/storage_test.go` | For S3, that a second write with other content changes nothing | **Weaker for S3, with the interface**: some services refuse conditional writes, so a repeated write must have the same content. The directory keeps the assertion |
| `internal/roster/captions_test.go` | The earlier call of `NeedsTranscription` | As strict: only the signature changed |
| `internal/roster/lesson_test.go` | The earlier call of `SetSchedule` | As strict: only the signature changed |
| `internal/roster/recording_test.go` | No event for a recorder, and a recording of the next join | As strict: exactly one event. That recording was a bug, and `TestOnlyThePolicyRecordsAfterTheLastDeparture` has the start time |
| `internal/roster/roster_test.go` | The earlier call of `SetSchedule` | As strict: only the signature changed |
| `internal/roster/rosterstore/rosterstore_test.go` | An expected head without `HasUnenforcedRestriction` | As strict: an exact comparison with the new field |
| `internal/store/migration/events_test.go` | A call of `Replay` | As strict: its successor must give the same backlog |
| `internal/store/record_test.go` | Format 3 as the valid one | Stricter: format 4, and both neighbours are refused |
| `internal/store/recovery/backup_test.go` | A flipped bit while checkpoints run | Stricter: no checkpoint can repair the member first, and the test proves that it is corrupt |
| `internal/store/recovery/corruption_test.go` | The earlier call of `Bootstrap` | As strict: only the signature changed |
| `internal/store/recovery/flipped_entry_test.go` | A write without a second read | As strict: the helper no longer corrupts another record by a race |
| `internal/store/recovery/full_disk_linux_test.go` | A single attempt to fill the disk | As strict: only the setup is repeated, with the same free space |
| `internal/store/watch_test.go` | The earlier call of `FollowChanges` | As strict: only the signature changed |
| `internal/transport/ice/ice_test.go` | An expected request without a suffix and priority | As strict: an exact comparison with the new fields |
| `web/test/network/address_change.test.js` | The subtraction of stalls | Stricter: the same limits without it |
| `web/test/network/audio_slots.test.js` | The subtraction of stalls | Stricter: the same limits without it |
| `web/test/network/firefox_video.test.js` | An interval that stalls prolonged | Stricter: a fixed 3 s |
| `web/test/network/lossy_link.test.js` | The subtraction of stalls | Stricter: the same limits without it |
| `web/test/network/publisher_limit.test.js` | A relative minimum of decoded frames | Stricter: an absolute one too |
| `web/test/network/screen.test.js` | The subtraction of stalls | Stricter: the same limits without it |
| `web/test/network/uplink.test.js` | The subtraction of stalls | Stricter: the same limits without it |
| `web/test/network/video_switch.test.js` | The subtraction of stalls | Stricter: the same limits without it |
| `web/test/support/stalls.js` | The whole file, which measured stalls | Stricter: no browser test subtracts them |

## An added wait

| File | Change | Verdict |
|---|---|---|
| `internal/gateway/httpapi/slots_test.go` (e29937d4) | `TestSlowReadersOfLargeListsBlockNoOtherList` first waits until a list of one item succeeds | As strict. Until the setup's events are copied, 503 is a [documented answer](../../docs/history.md). The wait ends before any response is left unread, and each of the four large lists must still succeed at its first attempt |
| The same (afa505b2) | The nested requests run only at a response's first write | As strict. A response now has several writes, and each earlier response is still unread during the later requests |
