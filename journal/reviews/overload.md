# Changed tests of overload

The model tester `verify-overload-2` read these changes of existing tests. It wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `TestRetriesOfRefusedJoinsHaveBoundedRate` | Moved from the leader to the gateway's pacer, and no longer an expected failure | The move is right: the leader does not see all retries. The limit of 1.1 and the counts are the same, but the window moved from the second minute to minutes 10 to 20. `TestRetriesHaveBoundedRateEarlyInOverload` restores the second minute, as an expected failure |
| `TestAddressChangeDuringHandshakesDoesNotDelayJoin` | The case of 600 ms passes. The expected failure is a new case of 650 ms | Accepted. The case of 600 ms has the same workload and limit of 5 s. Eight round trips of 650 ms exceed that limit |
| `TestOnlyStartingGatewayHoldsJoinUntilItHasLease` | Sets a new field | Accepted. No assertion changed |

The same tester changed two tests with its own fixes. The first has had [a second reader](earlier-setups.md):

- `TestOwnerPacesOnlyWaitingStudentsAndKeepsTheirConnections` first lets the students use up [their unpaced minute](../bugs/pacing-delays-overflow.md), and keeps every assertion.
- `TestEarlierSlowClassesKeepCapacityForLastMembersOfTheNext` is an expected failure since [its fix was undone](../bugs/slow-classes-refuse-burst.md). Its assertion on pairs moved to `TestPairsAreAdmittedAfterFastAndSlowClasses`.

## Gateways in refusals, displaced lists and early retries

The model tester `verify-overload` read these changes. It wrote none of them.

| File, under `internal/` | Change | Verdict |
|---|---|---|
| `gateway/gateway_announcement_test.go` | An expected failure became a test | Accepted. It keeps the assertion, and adds `outcome_unknown` and closing refusals |
| `gateway/signal_endpoint_test.go` | Sets a field, and has one more assertion | Accepted |
| `gateway/meeting/retry_pacer_test.go` | Its students apply `retry_join_after_ms`, and an expected failure became a test | Accepted. The old case of 7,000 students and 2 minutes is one of eight, with the same limit. A client that ignores the field still has the old delay |
| `gateway/admin/known_bugs_test.go` | Replaced by `response_budget_test.go` | Accepted. The schools, sizes and assertion are the same, and the lists are now written |
| `gateway/httpapi/slots_test.go` | Blocks once per response | Accepted. A list now has several writes, and the first still blocks throughout the other requests |
| `recorder/notice_test.go` | Ignores `gateway_urls` | Accepted. It compares every earlier field, and `gateway_outage.test.js` covers the new one |

With the four fixes disabled, six tests failed as they should: `TestNewcomerThatGetsUnavailableLearnsOfOtherGateways`, `TestRefusalNamesGatewaysOncePerNewcomerAfterTheyAreKnown`, `TestUnreadListsOfSixSchoolsBlockNoOtherSchool`, `TestCapacityThatReturnsLateReachesStudentsWithinMinute`, `TestOwnerRequestsEarlyRetriesAfterAdmittingPacedStudent` and `TestCongestedGatewayRefusesBackupOfLostJoinInTime`.

### `gateway/timetable_memory_test.go`

It stands in for the tester's script of [the timetable's memory](../bugs/requests-exhaust-memory.md#the-timetable), whose 120,000 lessons the quota now refuses.

| The script requires | The test | Verdict |
|---|---|---|
| At most 4,096 MiB of the leader's anonymous memory | The same lessons and batches, until the quota refuses one. At most 4 GB resident in each controller, after each batch | Stricter |
| During the import, another school's joins and raised hands take under 5 s, and nobody is evicted | One import and one join of another school, afterwards | Weaker |

So the test replaces only the bound on memory. The unchanged script covers the rest if its `SCHEDULE_COUNT` is the 21,490 lessons that fit. That run passed: 1,574 MB, none of 103 joins and 103 raised hands took over 163 ms, and nobody was disconnected.

**In CI.** One run with the race detector on four busy vCPUs took 41 s, and the largest controller had 2,011 MB, half the bound. The nodes run without the race detector, and the test is not parallel within its package. Its three controllers need up to 6 GB, which is a quarter of a machine with 24 GiB. It has no time limit but one minute of retries per request. By reading, one case could fail it: a retry of the last batch while the first attempt is still pending counts twice toward the quota.

### Runs against the fixes

Real processes on four shared vCPUs, one run each. They found [shared-url-disables-backoff](../bugs/shared-url-disables-backoff.md) and [truncated-list-looks-complete](../bugs/truncated-list-looks-complete.md).

| Run | Result |
|---|---|
| 2,000 Go newcomers at a gateway that runs for 60 of every 500 ms | All entered, each with one attendance row and an answer within 5 s. They opened 4,740 connections, against 4,517 with the client of e29937d4. The run does not tell the backups of overdue joins from the others |
| 6,000 waiting Go clients of e29937d4, which ignore `retry_join_after_ms` | All entered and none was evicted. The last entered 80 s after the capacity, so the fix needs the new client |
| A Chromium newcomer behind a proxy, during an outage. The gateways' own URLs never answer it | It now tries those URLs, as members always did. It joined 11.4 s after the outage, against 1.7 s on e29937d4, and got video |

By reading, `/check-token` names the gateways also for an invalid token, and so does a gateway that is not serving. These are the public URLs that every participant learns.
