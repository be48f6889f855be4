# test-blames-firewall

**Found by** a model tester of the pages, in Chromium.

**How it showed.** With the TURN servers down, or after the crash of a forwarder or gateway, the connection test said "Blocked".

**Cause.** It took each failed probe for the network's fault.

**Fix.** After a failed probe it asks the service: it repeats the probe once if the meeting has another forwarder, omits TURN servers that do not report to the leader, and blames the WebSocket only if HTTP still works. The state of an external TURN server stays unknown.

**Wrong guess.** A change of the forwarder does not prove its failure: a meeting also leaves one that its only member cannot reach. Repeating at each change made the test of a blocked network take minutes.

**Cost.** A blocked path takes up to 12 s instead of 6.

**Test.** `web/test/service_faults.test.js`. `web/test/network/connection_test.test.js` has the TURN servers. `external_turn.test.js` is an expected failure for an external one.
