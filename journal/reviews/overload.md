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
