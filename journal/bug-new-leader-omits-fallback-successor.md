# new-leader-omits-fallback-successor

**Found by** the model tester `t3-failover`, as a gap in 9452f1a. Open.

**How it showed.** A meeting's fallback and the global leader were killed together. The fallback's member had no video for 18 s.

**Cause.** `allotFallbackSuccessor` requires `reportedMemberCount` above 0. A new leader has no load report from the dead fallback, so it treats it as unused.

**Fix.** None attempted. A restored fallback needs to count as used until its first report. Counting every fallback without a report as used would reset the backoff that `TestRepeatedlyFencedFallbackIsReplacedWithExponentialBackoff` requires.

**Test.** `TestNewLeaderGivesALostFallbackASuccessor`, an expected failure.
