# Changed tests of the follow-up fixes

A model that wrote none of these changes read them. "Without the fix" means a build in which only the named condition was removed.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `TestDurableScenariosRefuseNoSession` (b19b016c) models five cores | Yes. It gave a forwarder one core, where the scenario's machines had 5 to 8, so its refusals were right | It lightens the forwarders' load, and requires no refusal instead of at most 75%. But it left the saturated store without an expected failure. **Added:** the store's busiest second has 1,171 and 1,613 ms of work |
| `TestSilentTURNServerFreezesDistantViewerForUnderTwoSeconds` (e3a1565a) may fail | After the fix it was intermittent: 1.8 to 2.0 s at a round trip of 600 ms | No: it passed with any freeze. **Replaced** by an expected failure at 800 ms. Three runs froze for 2.37 to 2.70 s |
| The simulator's socket has 16 MB (31733283) | It copied the product's former 4 MB | Yes. It uses the product's constant, which `deploy/sysctl.conf` permits. No simulation covers a host without that file |
| `TestLastSessionCheckEndsAtTheStartOfASlowCommit` (78e1be7b) | Yes. It required the extension that [hid a stall](../bugs/stall-before-stop-is-unmarked.md) | Yes. The times are still exact, and a case at the boundary is new |
| `TestFiltersSelectSessionsAndLessons` (904ae2e3) | No. Its map needed pointers as keys | Unchanged |
| `TestPrefixSelectsTheMeetingsOfItsToken` (904ae2e3) | It required the [omission of unregistered names](../bugs/prefix-omits-unregistered-names.md) | Yes. It compares SQL with the token's rule, with and without excluded schools |
| `TestPrefixCoversIDWhosePeriodFollowsNoSchoolName`, `TestPrefixOmitsSchoolWhoseNameContinuesIt` (904ae2e3) | Yes. They isolated schools that did not exist | Yes. They register those schools, keep every case and add three |
| `TestListOfSchedulesStaysWithinItsCallersPrefix` (904ae2e3) | No. The request's field changed | The result is the same. The gateway now derives the exclusions, which `TestPrefixOmitsOnlyRegisteredSchoolOnRealCluster` checks |
| The lesson model's clock of the leader (1b841d2a) | No. The service is new | Yes. The owners' clocks stay skewed and the assertion is unchanged. Both tests of a skewed clock fail without the fix. The model's leader has no skew or delay |
| The lesson model's `readAssignment` fails during store faults (45dcd4d7) | No. The read is new | No assertion was relaxed. But an owner that ignored a failed read passed the model's tests and the package `meeting`. **Added:** `TestAcknowledgedBanHoldsAtOwnerThatCannotReadItsAssignment`, which fails for that owner |
| `TestDistantMemberMovesByNewConnectionIfItsForwarderCanWait`, `TestOnlyDrainWithoutTerminationAllowsSlowMove` (57d90a19) | They are new | Each fails without its half of the fix |
