# Second reading: changed tests of the history

The model tester `verify-history` read each change since b5090c41 that removes a line from a test of the database, the events, the quality summaries, the secrets or the store. Changes of a signature are omitted.

| Test | Change | Verdict |
|---|---|---|
| `TestSnapshotReplacesOnlyMissingDatabase` | Replaced | It required that an existing file is always kept, which lost the backup's history. `TestRestoreKeepsEveryEventOrRefuses` still requires that for a newer file, and `TestBackupRestoresEmbeddedDatabase` covers a missing one |
| `TestRecorderLimitsWritesAndFreesIdleSessions` | 4 and 14 writes in 45 minutes became one for each report | The old limit was the delay that lost summaries. The new count is exact at every step. The database takes more writes |
| `TestRecorderRetriesFailedWriteUntilSummaryExpires` | A summary outlasts an outage of a day | It required the loss. The entry must still be freed |
| `TestQualityFollowsErasureAndRetention` | The erasure is an event | Stricter: it adds a later session |
| `TestErasedSessionReturnsNeitherAtRestoreNorAtItsEnd` | The session is checked before the erasure's record | As strict: the record now erases |
| `TestUpgradeTokenKeysOnlyAppendsFormatLine` | A byte order mark is dropped | Right. The keys must still be unchanged |
| `TestGenerationOfAnotherFormatIsRejected` | Format 4 | As strict, and rejects format 3 |

## Readiness during a restore

The check of a refused restore waited for every global controller's `/readyz` while the zone controllers were stopped. The leader then answers 503 with `failover is suspended`, which is right, and b5090c41 does the same. That wait had only succeeded in the first seconds of a term, which the wait for unread shards now outlasts. The manual's restore waits for no `/readyz`.

With a fixed delay instead and the same assertions, the check fails on b5090c41 and passes now. No test required that a refused restore leaves the history unwritten, so `TestRefusedRestoreWritesNoHistory` was added.

## Later changes

The model tester `verify-history-2` read the changes after 4cab3940.

| Test | Change | Verdict |
|---|---|---|
| `TestMigrationDetectsCorruptKeyWithoutRecentSecondCopy` | No longer expected to fail. It requires a refusal, and the right keys after a repair | Right: two differing copies cannot show which is intact. It fails without `compareWithStaleStores`. The open case has its own expected failure |
| `TestRestoreKeepsRevocationThatNoGatewayHas` | It also deletes the store's disks | Needed: `restore` would otherwise copy the revocation, and the audit log would not be tested |
| `TestRestoreKeepsRevocationThatNeitherGatewayNorDatabaseHas` | No longer expected to fail | The same steps and assertions |
| `TestRevokeMeetingTokensOnRealCluster` | A bare ID has exit status 3 | As strict: the status is exact, and the output unchanged |
| `TestMemberStartsOnceItsPeersNamesResolve` | The member's own name fails too | Stricter. It fails without the fix of `findOwnMember`, and the earlier version still passes |
| `TestTouchedLogDoesNotReviveSupersededRestore` | No longer expected to fail | The same steps and assertions |
| `TestNewShardStartsWithoutItsThirdMember` | An expected failure of `decideStart` became a test of running members | The old one had no claim of a first start, without which the member must wait |
| `TestOnlyBootstrapCommandCreatesStore` | A helper is extracted | Unchanged |

These tests had not been seen to fail. Each did with its fix removed:

| Test | Removed | Result |
|---|---|---|
| `TestWaitingOutboxesShareTransactionWithinLimit` | The grouping; the group's limit | 33 transactions instead of 1; 1 instead of 2 |
| `TestChangedCursorFailsOnlyItsOutbox` | The repetition of each batch alone | All three outboxes fail, on both databases |
| `TestShardIsLeftToProcessWithGlobalTerm` | The deferral | The shard is taken after 47 ms |
| `TestRestoreKeepsRevocationsOfReplacedStore` | `writeRevocations` | The revocation is missing |

For [prefix-omits-unregistered-names](../bugs/prefix-omits-unregistered-names.md), the same tester changed four tests, which need another reader. `TestPrefixOmitsSchoolWhoseNameContinuesIt` and `TestPrefixCoversIDWhosePeriodFollowsNoSchoolName` now register the schools that they expect to be omitted. `TestListOfSchedulesStaysWithinItsCallersPrefix` and `TestPrefixSelectsTheMeetingsOfItsToken` pass the omitted names. No assertion was removed.

## Changes with store checksums, commands and the token cutoff

The model tester `verify-history-3` read these.

| Test | Change | Verdict |
|---|---|---|
| `TestMigrationDetectsCorruptKeyBesideDivergedLog` | No longer expected to fail. It requires a refusal, and the right keys after a repair | Right: two differing copies cannot show which is intact. The setup is the same, and the open case has its own expected failure |
| `TestErasureLeavesOnlyItsOwnRecord`, `TestReplayIncludesEventsBeforeSlowClusterClock`, `TestRejectedEventIsSetAsideAndResent`, `TestMigratedEventsKeepTheirIDsAndDeliveryState` | `ContinueCommand` replaces `Replay` and `Resend` | The same assertions |
| `TestReplayOfExpiredEventsIsRefused` | It calls only `CheckReplay` | Weaker: it no longer shows that a replay makes that check. `TestReplayOfExpiredEventsIsRefusedWithoutEffect` now does |
| `TestRestoreKeepsRevocationsOfReplacedStore` | It expects the key of the corrected cutoff too | As strict: the list is exact |
| `TestRunningMemberServesNoFlippedKey` | No longer expected to fail | The same steps and assertion |
| `TestBackupOmitsFlippedBitWithoutThirdCopy`, `TestSeedAvoidsSourceMembersWithFlippedBit`, `flipBit` | The setup stops checkpoints, and changes no reused page | No assertion was removed, and the first also checks its precondition |
| `TestInvalidURLIsRefusedWithoutItsPassword` | Two more URLs | Stricter |

These tests had not been seen to fail. Each did with its mutation:

| Test | Mutation |
|---|---|
| `TestRestoreRefusesDatabaseOfAnotherGenerationWithTheSameNumber` | `Contains` ignores the IDs. The selected tests of restores passed when the copier stored none, so `TestCursorKeepsTheIDOfEachGeneration` is new |
| `TestReportCatchesUpWithDowntimeAndReturnsToItsPeak` | No catch-up; a peak that follows a slow clock |
| `TestStartWithSlowClockKeepsThePeakTime` | The peak is not recorded |
| `TestInProcessClientReadsNoFlippedValue` | The client has no guard |
| `TestOnlyAnEntryThatMayBecomeReadableRepeatsTheSearch` | A corrupt entry repeats the search; it hides another error |
| `TestMigrationDetectsCorruptKeyBesideDivergedLog` | The other log's diverged entries are not dropped |

## Changes after e29937d4

The model tester `verify-history` read these.

| File | Change | Verdict |
|---|---|---|
| `cmd/galemeet/bootstrap_test.go` | It required `--continue-history` at the backup's own addresses | Wrong: the earlier test held the released command. Restored with the [revert](../bugs/rehearsal-takes-stopped-database.md) |
| `internal/gateway/history_test.go`, `format3_release_test.go`, `interfaces_benchmark_test.go` | Their restores got that flag | Looser: it hid the refusal of the released command. Restored |
| `internal/globalcontroller/clock_report_test.go` | The confirmation has its own key. The test of school hours must pass | Stricter: a slow controller's write follows the confirmation, and every day is checked, with two uptimes. The open case has its own expected failure |
| `internal/gateway/admin/confirmed_time_test.go` | It reads the new key | As strict: the same value, and the command must still wait for the reports |
| `internal/events/historybackup/historybackup_test.go` | The gap's event has a version | Right: without one, the different gaps of two databases had one key, which the comparison with the backup takes for corruption. The assertions are unchanged |
| `internal/recorder/playback_corruption_test.go` | One more assertion | Stricter |

The 21 new or tightened tests that were run on a build with the fixes disabled all failed. `TestDiscardOfEventThatIsNotRejectedKeepsItInTheBacklog` and two tests of the clock's safe cases were not among them.

That tester also moved a closure of `internal/events/ingest/ingester_test.go` into the function `copyDatabase`, and changed no assertion.
