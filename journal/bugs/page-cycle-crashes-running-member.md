# page-cycle-crashes-running-member

**Found by** a model tester, by reading.

**How it showed.** A running member whose branch page names itself as a child ends with a stack overflow when it answers a comparison.

**Cause.** bbolt's search recurses without a limit, and Go cannot recover from that. etcd's own reads use the same search.

**Fix.** None; the bug is open. The comparison is gone, and a checkpoint's scan uses the same search. A check there would leave those reads. With the same damage and no comparison, the member overflowed its stack in etcd's `scheduleCompaction`, which runs every minute. A fix needs a depth limit inside bbolt, and the member would still have to restart. After a restart the member replaces its database (`TestMemberWithCyclicBranchPageCatchesUp`).

**Test.** `TestRunningMemberSurvivesCyclicBranchPage` is an expected failure.
