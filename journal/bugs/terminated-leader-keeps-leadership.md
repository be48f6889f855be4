# terminated-leader-keeps-leadership

**Found by** the model tester `t3-record`, also on 476af7e.

**How it showed.** After SIGTERM to the global leader while a gateway was silently lost, there was no leader for 6.2 s.

**Cause.** etcd's shutdown waits 6 s for its clients' connections before it transfers the Raft leadership. The controller's term had already ended.

**Fix.** The member transfers the leadership first. In the tester's script a join then took 1.2 s, in one run.

**Test.** `TestClosingLeaderHandsOverBeforeItWaitsForClients`.
