# Two primaries gave stale reads

**Found by** the model tester `verify-history`, as a lead.

**How it showed.** The URL's first host failed, its standby was promoted, and the first host restarted as a primary. With ten concurrent readers, 15 of 4,349 answers with status 200 lacked an acknowledged session.

**Cause.** A gateway's pool kept its connections to the standby, and opened new ones to the first host. A call compared the server only before its wait and after its query. Each of those statements takes any connection, so the query alone could run on the other server.

**Fix.** Each connection knows its server, and the pool counts how often consecutive statements have gone to different ones. `ReadServerID` includes that count, so such a call gets 503. The webhook's sender uses the same value.

**Rejected.** On paper: refusing the server with the lower timeline. That would also refuse a restored base backup, and an operator's return to the first server.

**Cost.** One query for each new connection. While both servers accept writes, more calls get 503: 1,553 of that run's 4,179 instead of 182 of 4,531.

**Test.** `TestServerIDChangesWithQueryOnSecondPrimary`.
