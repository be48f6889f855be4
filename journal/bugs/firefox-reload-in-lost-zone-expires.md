# firefox-reload-in-lost-zone-expires

**Found by** the model tester `t-browser`.

**How it showed.** With the link's zone lost, a reload in Firefox could start at that zone's gateways, and the session expired.

**Cause.** Firefox closes the WebSocket before `pagehide`, so the client had already selected the next gateway, and saved that one first. `https://host` and `https://host:443` also counted as two gateways.

**Fix.** The saved list starts with the gateway that last accepted a join, and has each origin once.

**Test.** `connection.test.js`.
