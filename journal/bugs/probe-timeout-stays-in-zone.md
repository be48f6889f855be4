# probe-timeout-stays-in-zone

**Found by** reading. It was shown with mock WebSockets, not in a real Firefox.

**How it showed.** After a probe of a gateway had timed out, Firefox tried the next gateway of the same zone. In a lost zone that costs another timeout of at least 5.5 s, of the 15 s until the member expires.

**Cause.** Only the timeout of a WebSocket avoided the zone. A probe's result did not tell a timeout from a refusal.

**Fix.** A probe reports its timeout, which avoids the zone too.

**Cost.** None.

**Test.** `web/test/connection.test.js`.
