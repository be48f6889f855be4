# restore-overfills-home-zone

- **Found by** the model tester `t3-ops`.
- **Symptom:** with the home zone at 79% and an overflow zone at 59%, a restore or a restart of all nodes leaves them at 120% and 18%, with 3 of 42 classes split.
- **Causes:** without load reports, the new leader values each member at 1,500 kbps instead of about 3,900, so all classes seem to fit at home. The failover then counts as a move of every meeting, so none can be balanced or consolidated for 10 minutes.
- **First failed attempt:** each assignment stored the estimated cost of a member, for a later leader. That fixed the restore. After a restart the forwarders return one by one, and it left 92% and 46% with one split class.
- **Second failed attempt:** in addition, a failover before the leader's first report of a meeting did not count as a move. The tester's script passed in 3 of 3 restarts and 1 restore. But the peak-to-mean load of `TestDistributeJoinsWithStaleReports/10000ms`, which kills the leader, rose from 1.216 to 1.277, over its limit of 1.25. That may be chance: four unused seeds gave 1.197, 1.250 (passing), 1.200 and 1.292 before, and 1.200, 1.352, 1.141 and 1.166 after.
- **Fix:** the second attempt, but a leader uses `Assignment.member_kbps` only if the meeting fails over before its first report. A plain change of the leader is unaffected, and that test passes. The tester's script left both zones at 69% with no split class, in one restore and one restart.
- **Cost:** one additive field in each assignment. It has the estimate at the meeting's last assignment, and is absent from those of earlier releases, which keep the default. A meeting that fails over with the leader may be moved again without the cooldown.
- **Rejected:** the stored allotments, as in [election-concentrates-assembly](election-concentrates-assembly.md). That of a class is its predicted size, also if only two members came.
- **Test:** `TestRestartOfAllNodesOverfillsNoForwarder`, `TestForwarderThatReturnsLateAfterRestartRelievesTheOthers`, `TestStoredCostAppliesOnlyToFailoverBeforeFirstReport`.
