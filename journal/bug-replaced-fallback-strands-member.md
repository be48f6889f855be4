# replaced-fallback-strands-member

**Found by** the model tester `t3-failover`, as a regression of 480d525. Open.

**How it showed.** A teacher reached only the zone of its fallback. A partition of the relay for 8 s moved the fallback to a third zone, and video did not return after the repair.

**Cause,** by reading. `findFallback` prefers a zone in which no fallback has failed. Nothing replaces a fallback that its members do not reach: it reports no unconnected members, and `AddFallback` ignores the primary's report while the meeting has a fallback.

**Fix.** None attempted. It needs evidence that a member fails on both forwarders, and must keep a fallback that other members use.

**Test.** `TestFallbackReturnsToTheOnlyZoneThatItsMemberReaches`, an expected failure. It covers only the leader, and supplies the report that a real fallback omits.
