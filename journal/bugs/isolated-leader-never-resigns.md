# isolated-leader-never-resigns

**Found by** the model tester `t-failover`, as a regression of the fix of leader-resigns-after-partition.

**How it showed.** With `lease.outage_duration: 0s`, a leader that reached no zone controller kept the leadership in 3 of 7 runs.

**Cause.** It resigns only after 5 s of polls without a gap of 1.5 s. Without witnesses, forwarders pause for 2 s between polls.

**Fix.** The permitted gap includes the pause that the leader's answers ask for.

**Cost.** Without witnesses, a gap of under 3.5 s no longer delays a resignation.

**Test.** `TestPollsOfForwardersWithoutWitnessesCountAsContinuous`. In six runs of the tester's script, the leader resigned after 6.5 to 6.7 s.
