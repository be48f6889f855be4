# Changed tests of the control plane and its limits

A second reading, by the model tester `verify-control`, of the existing tests that changed since b5090c41. `internal/promisecheck` is unchanged.

| Test | Change | Verdict |
|---|---|---|
| `KeepRosterThroughOutageOfStoreAndOwners` | Issues its token before the outage | Right: the old test needed the API to answer without current revocations. The join's assertions are the same |
| `TestOnlyAnAcknowledgedResumeEvictsAConnection` | A resume at a full gateway reaches the owner | As strict: a newcomer is refused, the resume is closed after its acknowledgement, and no member loses its slot |
| `TestDeposedLeaderGivesNoFinalAnswer` | Expects a tombstone instead of no key | As strict: that is how a deletion is stored now |
| `TestIndexAndItsClonesEqualFilteredMaps` | Sums joinable schedules and tombstones | The same total |
| `TestGenerationOfAnotherFormatIsRejected` | Format 4 | Stricter: it also rejects format 3 |
| `ServeOtherShardDuringOutage`, the tests of `clusteradmin` | Further assertions; a timeout of 2 instead of 4 minutes | Stricter |
| The tests of chat budgets, pending joins and schedule searches | New signatures | The same assertions |

## The timetable's memory

The script that showed `timetable-memory` treats a refused import as a failure of its setup, so it has no result since the quota counts bytes. The quota is the right fix: input beyond a stated limit gets a refusal. A second reader, who wrote neither the quota nor `TestScheduleQuotaCountsBytes`, ran a copy of the script that ends its import at the first refusal, with the same limit of 4,096 MB and the same probes, on real processes.

| Build | Lessons stored | Leader's anonymous memory | Result |
|---|---|---|---|
| b5090c41 | 50,470 | 4,146 MB | Fails |
| 4cab3940 | 21,490, then refused | 1,687 MB | Passes |

`TestScheduleQuotaCountsBytes` checks that accounting, including replacements. It does not measure memory.

## Revocation, shard additions and leader changes

A second reading, by the model tester `verify-control-2`, of the tests that changed since 4cab3940.

| Test | Change | Verdict |
|---|---|---|
| `TestNewShardStartsWithoutItsThirdMember` | Starts two real members instead of calling `decideStart` | Stricter. The old call gave no proof that the members had never voted, so no safe fix could pass it. The new test also requires a member that lost its disk to wait. It does not cover an addition that cannot proceed, which has [its own tests](../bugs/blocked-addition-freezes-meetings.md) now |
| `TestRevocationOfAPITokenCoversItsMeetingTokens` | No expected failure; waits for the session's end instead of a marker token | Stricter: it names the error, and keeps another member. Its check of the revoked API token's 401 was dropped, and is restored |
| `TestRevokeMeetingTokensOnRealCluster` | A bare ID has the exit status 3 | As strict: the same output, and an exact status. The changelog has the upgrade step |
| `TestIssueTokenValidatesItsBody` | Expects `IssuerTokenID` | As strict: it still compares all claims |
| `TestScheduleOutlivesItsRemovedZone` | Reads the reserved members of a new leader | Stricter: the old test called a function that the leader had stopped calling |
| `TestRevocationEndsSessionThatResumedWithAnotherToken`, `SeparateDeployments`, `TestMemberStartsOnceItsPeersNamesResolve` | Further cases | Stricter |
| `TestTermStartDoesNotProcessEverySchedule`, `TestOnlyBootstrapCommandCreatesStore` | Their setup is a function | The same assertions |

## Canceled additions and members without media

A second reading, by the model tester `verify-control-3`, of the tests and checkers that changed since 745102ed.

| Test | Change | Verdict |
|---|---|---|
| `storelog`'s shard count | A deleted record lowers it | Needed after a cancellation, but weaker: it also accepted that for a shard that had served. It now fails for that |
| `TestMeetingsResumeAfterNewShardLosesItsMajority` | No expected failure; writes the record itself, and covers two kinds of source | Stricter, with the same 6 s. The old test raced with the copy. It no longer runs the command, whose waiting and third cancellation were checked only on real processes |
| `TestNewLeaderOmitsMembersWithoutMediaFromTheMajority` | No expected failure; counts the reports | Stricter: one report must not suffice |
| `TestShardAdditionBeginsOnlyIfItsMembersCanStart` | Expects `cancelable` | As strict: that is the first state now |
| `Process.Pause` | Waits until the threads have stopped | Stricter for tests. The benchmark's faults are as before |
| `TestNewShardStartsWithoutItsThirdMember`, `TestSeedAvoidsSourceMembersWithFlippedBit` | Their setup is a function | The same assertions |

The tests of the cancellation and of the gateways' paths had not been seen to fail. Of 13 mutations that each remove one step, 11 failed a test. The two others let a member copy under a canceled addition's record, or install such a copy; `TestRecordOfCanceledAdditionPermitsNoCopy` now fails for both.

On real processes, a class of 3 members with media and 7 without left the stopped zone of the global leader after 4.1 s, and after 9.9 s on 745102ed. That is one run each, with a zone lease of 10 s.
