# prefix-refuses-timestamp-id

**Found by** the model tester `verify-platforms`, from a lead, in the fix of [prefix-covers-hyphenated-school](prefix-covers-hyphenated-school.md). It was in no release.

**How it showed.** A token with the prefix `north` got 403 for `north-2027-01-10T09:00:00.000Z` and `north-ada@school.example`, and its lists omitted them.

**Cause.** Only the prefix and the next character were compared with the syntax of a school's name, not the whole part before the period.

**Fix.** Tokens and `school register` share `IsValidSchoolName`. The history's filter applies the same syntax with `ltrim`. [A later fix](prefix-omits-unregistered-names.md) omits only the registered names.

**Cost.** Two string functions for each row whose ID continues the prefix with `-` or `_`. Not measured.

**Test.** `TestPrefixCoversIDWhosePeriodFollowsNoSchoolName`. `TestPrefixSelectsTheMeetingsOfItsToken` now has IDs with periods, on both databases.
