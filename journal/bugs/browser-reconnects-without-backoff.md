# browser-reconnects-without-backoff

**Found by** following a lead: on a loaded machine, a client in the lobby once reconnected 35 times during a pause of the store of 3 s.

**How it showed.** A pause of the store alone caused at most two reconnections. With the zone controllers paused too, the gateways lost their leases, and each waiting browser client reconnected 89 to 118 times. That the first observation had this cause is likely, but not shown.

**Cause.** A gateway that is not serving refuses with `retry_after_ms` 1, so that a client tries the next one at once. The browser client used that value instead of its backoff, also after every gateway had refused. The Go client uses the longer of the two.

**Fix.** After one failure per known gateway, the delay is at least a backoff that doubles with each pass, up to 400 to 800 ms as in the Go client. The same run now has 5 to 9 such refusals.

**Cost.** After an outage of all gateways, each attempt comes up to 0.8 s later.

**Test.** `web/test/connection.test.js`.
