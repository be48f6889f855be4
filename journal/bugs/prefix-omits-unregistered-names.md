# prefix-omits-unregistered-names

**Found by** the random load of the model tester `history`, which compares the lists of each prefix with the whole list, in the fix of [prefix-covers-hyphenated-school](prefix-covers-hyphenated-school.md). It was in no release.

**How it showed.** The lists of a token with the prefix `school` silently omitted `school-1.m5`, although no school was registered. b5090c41 documents that such IDs are covered. The filter `meeting_prefix` of an unrestricted token omitted them too.

**Cause.** The prefix excluded every ID that might be a school's, by its syntax alone.

**Fix.** A prefix matches as in b5090c41, and a token then omits the meetings of the registered schools whose names continue it. The gateway reads those names from the store for the request, because its own copy may lack a new school.

**Rejected.** Changing the load's checker: it states the released manual's rule.

**Cost.** Up to two reads of the global group for a token whose prefix is a valid school name: in each list across meetings, and for an ID with a longer name before its period. Not measured. Two portals that have only tokens for `school-1` and `school-1-b` nest again, as in b5090c41 and as their IDs without a period always did; the prefix `school-1.` separates them. So does a school whose registration a restore has lost, until it is registered again.

**Why unregistered prefixes must nest.** A district's token with the prefix `school-1` beside a school's with `school-1-b` is the released manual's use, and has the same claims and requests as two unrelated schools with those names. The command that issues a token does not contact the cluster either. So no rule separates the second pair without breaking the first. The operator states the difference, by registering `school-1-b` or by ending each prefix with a period.

**Test.** `TestPrefixOmitsOnlyRegisteredSchoolOnRealCluster`, `TestPrefixCoversIDWhosePeriodFollowsNoSchoolName`, `TestPrefixSelectsTheMeetingsOfItsToken`.
