# fallback-drain-strands-member

**Found by** the model tester `t3-record`, as a regression of the fallback and its backoff.

**How it showed.** A teacher's fallback got SIGTERM or was killed. The class lacked the teacher for 15 s, and for 50 s and 132 s at later restarts.

**Cause.** The fallback's load went to the forwarder that its members do not reach. They then had to fail there again, and to wait for a backoff that every restart doubled.

**Fix.** A drained, relieved or lost fallback with members gets a successor in the same assignment, in its own zone if possible, and the backoff restarts. The owner sends a member whose last connection was to a fallback there first. In three rounds each of the tester's script, SIGTERM caused no freeze, and a kill one of 0.4 to 0.5 s.

**Cost.** Such a member no longer returns to the primary at a reconnection. If no successor has room, the members still wait at least 15 s for a new fallback.

**Test.** `TestDrainedOrLostFallbackWithMembersGetsASuccessor` and the others in its file, `TestMemberOfAFallbackTriesItsSuccessorFirst`.
