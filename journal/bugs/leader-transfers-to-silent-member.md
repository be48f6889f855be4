# leader-transfers-to-silent-member

**Found by** the model tester `t3-failover`. The fix of terminated-leader-keeps-leadership had doubled it.

**How it showed.** With a follower cut off, SIGTERM to the leader stopped joins for 14 s, in 3 of 5 rounds.

**Cause.** etcd transfers to the longest connected member, even a silent one, and waits 6 s. The shutdown did that twice.

**Fix.** The shutdown tries each member for 1 s. In 18 rounds of the tester's script, joins took at most 2.2 s.

**Cost.** A successor that is known to be dead also costs that second.

**Test.** `TestClosingLeaderPassesOverASilentMember`, which failed in 6 of 8 runs before.
