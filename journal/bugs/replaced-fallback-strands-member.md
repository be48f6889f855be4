# replaced-fallback-strands-member

**Found by** the model tester `t3-failover`, as a regression of 480d525. Fixed, except for a fallback that another member uses.

**How it showed.** A teacher reached only the zone of its fallback. A partition of the relay for 8 s moved the fallback to a third zone, and video did not return after the repair.

**Cause.** `findFallback` prefers a zone in which no fallback has failed. Nothing replaced a fallback that its members did not reach, be it the first or a later one.

**Fix.** A fallback without a connected member reports those who have retried for 10 s. If another forwarder of the meeting has reported one of them too, the leader replaces the fallback, in another zone if possible. It keeps a fallback that has no successor. These replacements have their own backoff, so the first is immediate. With the tester's script, video returned after 15 s.

**Cost.** A member who reaches no forwarder moves an otherwise unused fallback at intervals of 30 s, doubling up to 10 minutes. A member who reaches only one zone can then wait that long for each attempt. With three home zones that have room, the meeting's own zone is not tried.

**Still open.** A fallback that one member uses is kept, even if another does not reach it. Replacing it would only exchange the victim. A second fallback was not attempted: a report of a failed relay does not say which fallback it concerns.

**Test.** `TestFallbackReturnsToTheOnlyZoneThatItsMemberReaches`, `TestUnreachedFallbackIsReplacedWithExponentialBackoff`, `TestFallbackReportsRetryingMembersOnlyWhileNobodyIsConnected`. `TestMemberThatDoesNotReachAUsedFallbackGetsAnother` is an expected failure.

**Closed** by [path constraints](../path-constraints.md), which replaced this mechanism and its tests.
