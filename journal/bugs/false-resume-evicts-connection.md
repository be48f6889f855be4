# false-resume-evicts-connection

**Found by** the model tester `tester-failover`, by reading.

**How it showed.** In a unit test at the connection limit, a join that only claimed to be a resume closed a connection in the lobby.

**Cause.** The slot changed hands before the meeting's owner had seen the join.

**Fix.** It does so at the acknowledgement. Until then the resume is an excess connection, which newcomers do not evict.

**Cost.** If members take the last slots meanwhile, an applied resume is answered with `overloaded` and repeated elsewhere.

**Test.** `TestOnlyAnAcknowledgedResumeEvictsAConnection`, `TestRefusedResumePermitsNoJoinBeyondTheLimit`.
