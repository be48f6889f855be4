# comparison-timeout-discards-copy

**Found by** a model tester.

**How it showed.** With 20 to 30% loss at the third member, 1 of 9 starts copied the store again.

**Cause.** The comparison omits a member after one failed request, and `compareCopy` rejects the copy if that member still answers. Size is no trigger as far as measured: with a million keys in 689 MB, the slowest request took 83 ms of its 5 s.

**Fix.** Open, not attempted for lack of time. The request could be repeated while its member answers a status request.

**Test.** Expected to fail: `TestOneComparisonTimeoutDiscardsNoCopy`.
