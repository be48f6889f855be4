# page-cycle-crashes-running-member

**Found by** a model tester, by reading.

**How it showed.** A running member whose branch page names itself as a child ends with a stack overflow when it answers a comparison.

**Cause.** bbolt's search recurses without a limit, and Go cannot recover from that. etcd's own reads use the same search.

**Fix.** Open, not attempted: a check in `readOwnChecksums` would leave those reads. After a restart the member replaces its database (`TestMemberWithCyclicBranchPageCatchesUp`).

**Test.** Expected to fail: `TestRunningMemberWithCyclicBranchPageAnswersComparison`.
