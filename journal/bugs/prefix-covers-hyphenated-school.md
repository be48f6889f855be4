# prefix-covers-hyphenated-school

**Found by** a model review of the journal.

**How it showed.** The API token of `school-1` read and changed the meetings of the registered school `school-1-b`.

**Cause.** A prefix ended at any separator, and a school's name may contain two of them.

**Fix.** A token omits the meetings of each registered school whose name continues its prefix, also in a list with a narrower `meeting_prefix`. The first fix omitted every possible name, which [broke released behaviour](prefix-omits-unregistered-names.md).

**Rejected.** Refusing such names at `school register`: tokens are not stored, so it cannot know them. Accepting only the period as a separator: it breaks every portal with IDs such as `school-1-math`. Two prefixes such as `a` and `a-b` still nest for IDs without a period, as documented.

**Cost.** One token no longer covers several registered schools by the start of their names.

**Test.** `TestPrefixOmitsSchoolWhoseNameContinuesIt`, `TestListOfSchedulesStaysWithinItsCallersPrefix`.
