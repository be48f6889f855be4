# admit-all-retry-admits-later-arrivals

**Found by** a model, by reading.

**How it showed.** In a unit test, an `admit_all` whose first attempt was lost admitted a student who had arrived after it. The reading had suggested two takeovers, but one reconnection sufficed.

**Cause.** No owner can date a request that it never received.

**Fix.** `lobby` has a `version`, which both clients send with `admit_all`. A request that precedes its connection's join admits no later wait.

**Cost.** Two optional protocol fields. A client or owner without them has only the rule of admit-all-retry-at-new-owner.md, or none.

**Test.** `TestRetryOfAdmitAllOmitsArrivalsAfterItsLobbyVersion`, `TestRetryOfAdmitAllRepeatsFirstLobbyVersion`, and `rejoin.test.js` on real processes.
