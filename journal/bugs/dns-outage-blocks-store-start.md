# dns-outage-blocks-store-start

**Found by** the model tester `core-6`.

**How it showed.** Store members that started while their peers' DNS names did not resolve never started, also after DNS had returned. With new shard members, `shard add` then froze every meeting.

**Cause.** Names were resolved once, when the cluster file was read. A member compared the unresolved name with the stored address of each voter, and discarded that peer's status. The bootstrap and the first stored topology checked the same outdated result.

**Fix.** A waiting member looks up the remaining names after each attempt, derives its Raft IDs again, and names an unresolved address in its reason. The leader does so before it stores the first topology. A name that has resolved is never looked up again. A new shard needs only its own members' names, and `shard add` refuses unless they resolve for the operator. With the tester's script, a join succeeds 0.5 s after DNS returns.

**Rejected.** A peer's own report of its address would fix restarts, but not a bootstrap or a new shard.

**Cost.** While the DNS server does not answer, each attempt takes 5 s longer.

**Test.** `TestMemberStartsOnceItsPeersNamesResolve`.
