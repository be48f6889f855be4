# test-blames-firewall

**Found by** a model tester of the pages, in Chromium.

**How it showed.** With the TURN servers down, or after the crash of a forwarder or gateway, the connection test said "Blocked".

**Cause.** It took each failed probe for the network's fault.

**Fix.** After a failed probe it asks the service: it repeats the probe once if the meeting has another forwarder, omits TURN servers that do not report to the leader, and blames the WebSocket only if HTTP still works. The gateway sends each external TURN server an `Allocate` without credentials, and the page omits those that do not answer it either.

**Second fix.** With coturn, a wrong secret or a server that cannot reach the forwarders still read "Blocked". A relayed candidate or a STUN error in the browser now shows that the network passes, and the page blames the service. Conversely, a server that the school and the gateways' own firewall both block read as down, and the page only advised a later attempt. Nobody can tell that from a dead server, so the page names both causes and the firewall's rules.

**Wrong guess.** A change of the forwarder does not prove its failure: a meeting also leaves one that its only member cannot reach. Repeating at each change made the test of a blocked network take minutes.

**Cost.** A blocked path takes up to 12 s instead of 6, and 4 s more with a silent external server.

**Test.** `web/test/service_faults.test.js`. `web/test/network/connection_test.test.js` has the TURN servers. `external_turn.test.js` and `TestListOnlyExternalTURNServersWithoutSTUNResponse` have the external ones.
