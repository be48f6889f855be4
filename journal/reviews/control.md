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
