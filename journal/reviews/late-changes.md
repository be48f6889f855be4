# Late changes of tests since 745102ed

A model that wrote none of these changes read those that had no verdict on the other pages. It checked them by reading, unless a row names a run.

| Change | Verdict |
|---|---|
| `TestHandshakeFollowsThePathThatTheClientUses` became four cases (40f46af8) | **Weaker, and restored.** A check over TCP already moves the session, so no case required DTLS to select a lower priority. A forwarder that followed only a higher one passed all four. The earlier case of two UDP paths is back, and fails for it |
| `internal/knownbug` skips a test whose body is skipped (1e5d9fa0) | Accepted. Such a test failed as if its bug were fixed. Only the body of `TestReleaseExitsOnCurrentStoreFormat` can skip, and only where the git history lacks the release. It runs in a full clone, which the upgrade tests need too. A shallow clone now skips all of them without a failure |
| `TestReleaseExitsOnCurrentStoreFormat` checks every controller (d03da73e) | Stricter: the bug counts as fixed only if all exit. Two runs had the expected failure |
| `TestReplacedDataIsKeptUntilItsReplacementServes` reads from member 0 before the kill (3acd28e9) | As strict. The test assumed that this member had the writes, and now checks it |
| `TestRestoreKeepsRevocationsOfReplacedStore` expects three keys | As strict. The count, the keys and the revocation's value are exact |
| `testManageRecordings` waits for the directory's marker file (1468109d) | As strict. A real recording implies that file, and the wait fails if nothing creates it |
| `TestBigBlueButtonRecordingsInEveryState` has a recorder (84575e2c) | The same assertions. **Added:** the same wait. None of 48 runs failed without it, but the file appeared up to 274 ms after the setup, and the subtest with the first deletion took as little as 280 ms |
| The proxy's tests, three benchmarks and the meeting's fake client (fd3b88db) | Only signatures changed. The lesson model passes on the routing epoch as `proxy.Pool` does. No test checked that the pool itself sends it. **Added:** `TestOwnerReceivesTheSelectedAssignmentAndItsEpoch`, which fails without that field |
| `idleRecorders`, and the caption test of a slow clock (e655ea5e) | Stricter: the fake no longer panics, and two assertions are new |
| `TestPlaybackContinuesAfterALostSegmentAndMarksIt` (8fd5816d) | Stricter: the same number of pictures must be visible, and the number of black ones is exact |
| `changeRetention`, `revokeToken`, `sendRequest` and `serveManager` | They were split for new tests. The assertions are unchanged |
| `TestErasureAndPruneWorkRepeatedlyOnAFullDisk`, `TestPrefixOmitsOnlyRegisteredSchoolOnRealCluster`, `testScheduleAndDrain`, `added_lesson.test.js` | Stricter: they only gain steps and assertions |
| The path monitor's test of a TCP stall (ae46f1f5) | Stricter: it tests 1,000 and 1,250 ms instead of 1,500 ms, for a limit of 1,200 ms |
| `TestAdoptedClientGetsOneMessageAndOthersGetAssignmentAtOnce` (d28cad14) | Stricter: 2.5 s instead of over 3 s |
| `TestAdditionDoesNotBeginWhileMemberHasEarlierClusterFile` repeats its check (a2459084) | Accepted. It requires the same error, as the package's other tests of that check do |
| `TestBindingTransactionIsAuthenticatedInBothDirections` | Stricter: it also compares the request's two new fields |
| `TestRefilledErasureKeepsLaterSessionOfSlowClock` (5b854ace), `TestReplayWithholdsCaptionOfSpeechBeforeJoinAfterSecondTakeover` (29f42b23) | Stricter: the same assertions must now pass, and the second test gains a case |

The new Go tests of 20 packages that use real time, stores or processes each ran four times with `-race`, on four shared cores. None failed.

## Flaws of `history confirm-time`

These come from reading bf7f109e. Both are [fixed](../bugs/confirm-time-shares-peak-key.md).

- Only the clock of the command's host bounds the time, and a refused `prune` suggests that host's time. If that clock is fast, the command stores a future time and then fails. Nothing lowers the stored time, so until then controllers that start with a fast clock count it at once. The command alone deletes nothing early, because each controller's own clock bounds its report.
- A controller with a slow clock writes the same key without a comparison, so it can replace a confirmed time before the others read it. The command then fails, and can be repeated.
