# Every restore on a member that had been absent was refused

**Found by** the model tester `verify-history-2`, in the fix of [restore-trusts-file-ages](restore-trusts-file-ages.md). It was in no release.

**How it showed.** Four of five global controllers started without `global-1`, and two of them then lost their disks. A restore on `global-1` was refused, and its log advised another one. That was refused too, as was the third, and the store stayed down.

**Cause.** Only a running member removed a name from `absent-members.json`, and none could start.

**Fix.** A waiting member also removes each name whose member answers without a pending restore. A refused restore is recorded on its disk before that answer, so it still never applies.

**Cost.** None. The first restore on that member is still refused.

**Test.** `TestRepeatedRestoreAppliesOnAbsentMemberAfterLossOfMajority`.
