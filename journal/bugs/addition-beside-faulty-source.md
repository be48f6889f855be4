# addition-beside-faulty-source

**Found by** the model tester `core-10`.

**How it showed.** While the first member of a source group was paused, `shard add` made the moving meetings wait for 7.6 to 9.9 s (5 runs), and for 0.3 s without the fault.

**Cause.** There were two. Each new member tried the source's members in a fixed order. It also created a client of the global group for each step of its start, and a new client waits 1 s for a silent first member.

**Fix.** The copy starts with the member that first reports a leader, which is usually the nearest. That alone left 4.7 s. A starting member also keeps its client of the global group until a step fails. The tester's script now shows 0.2 and 0.7 s for a pause, 0.2 s for a frozen disk, and 0.7 s for a pause in a shard that is the source (real processes on one machine).

**Limits, by reading.** A member with a frozen disk can report its leader first, and then costs the barrier's timeout of 2 s. The copy's own client can still cost 1 s per source. `backup` keeps the fixed order, because no meeting waits for it.

**Cost.** One round trip to each source before its copy, not measured between zones.

**Test.** `TestSeedStartsWithSourceMemberThatAnswersFirst` and `TestShardMemberKeepsItsGlobalClientUntilAFailure`. Each failed without its fix.
