# test-blames-firewall

**Found by** a model tester of the pages, in Chromium.

**How it showed.** With the TURN servers down, or after the crash of a forwarder or gateway, the connection test said "Blocked".

**Cause.** It took each failed probe for the network's fault.

**Fix.** After a failed probe it asks the service: it repeats the probe once if the meeting has another forwarder, omits TURN servers that do not report to the leader, and blames the WebSocket only if HTTP still works. The gateway sends each external TURN server an `Allocate` without credentials, and the page omits those that do not answer it either.

**Wrong guess.** A change of the forwarder does not prove its failure: a meeting also leaves one that its only member cannot reach. Repeating at each change made the test of a blocked network take minutes.

**Cost.** A blocked path takes up to 12 s instead of 6, and 4 s more with a silent external server. If the gateways cannot reach that server at all, a firewall that blocks it too reads as its failure.

**Test.** `web/test/service_faults.test.js`. `web/test/network/connection_test.test.js` has the TURN servers. `external_turn.test.js` and `TestListOnlyExternalTURNServersWithoutSTUNResponse` have the external ones.
