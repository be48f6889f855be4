# test-blames-firewall

**Found by** a model tester of the pages, in Chromium.

**How it showed.** With the TURN servers down, or after the crash of a forwarder or gateway, the connection test said "Blocked".

**Cause.** It took each failed probe for the network's fault.

**Fix.** After a failed probe it asks the service: it repeats the probe if the meeting has another forwarder, omits TURN servers that do not report to the leader, and blames the WebSocket only if HTTP still works. The state of an external TURN server stays unknown.

**Test.** `web/test/service_faults.test.js`. `web/test/network/connection_test.test.js` has the TURN servers.
