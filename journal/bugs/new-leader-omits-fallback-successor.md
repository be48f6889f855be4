# new-leader-omits-fallback-successor

**Found by** the model tester `t3-failover`, as a gap in 9452f1a.

**How it showed.** A meeting's fallback and the global leader were killed together. The fallback's member had no video for 18 s.

**Cause.** `allotFallbackSuccessor` required `reportedMemberCount` above 0. A new leader has no load report from the dead fallback, so it treated it as unused.

**Fix.** A restored fallback counts as used until its first report. Other fallbacks without a report do not, because their loss would reset the backoff. With the tester's script the freeze lasted 1.1 s.

**Cost.** An unused fallback that is lost with the leader also gets a successor, which consolidation releases after 10 minutes.

**Test.** `TestNewLeaderGivesALostFallbackASuccessor`.
