# comparison-timeout-discards-copy

**Found by** a model tester.

**How it showed.** With 20 to 30% loss at the third member, 1 of 9 starts copied the store again.

**Cause.** The comparison omits a member after one failed request, and `compareCopy` rejected the copy if that member still answered. Size is no trigger as far as measured: with a million keys in 689 MB, the slowest request took 83 ms of its 5 s.

**Fix.** While an omitted member answers a status request, the comparison resumes at the batch in which the last peer failed. Three failures of one batch discard the copy.

**Cost.** A member that answers status requests and no comparison delays the next attempt by 15 s instead of 5 s.

**Test.** `TestOneComparisonTimeoutDiscardsNoCopy`, `TestComparisonResumesAtEachFailedBatch`. `TestOneTimeoutDoesNotSkipComparison` now expects the damaged key after one timeout, and the incomplete comparison after lasting ones. The run with loss was not repeated.
