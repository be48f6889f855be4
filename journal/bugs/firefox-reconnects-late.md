# firefox-reconnects-late

**Found by** the model tester `tester-clients`.

**How it showed.** After a minute without gateways, Firefox connected 16 to 28 s late, and its member expired.

**Cause.** Firefox delays each WebSocket to a failed host, by up to 60 s.

**Fix.** After a failed WebSocket, Firefox probes that gateway by HTTP, and opens the next one only after a response. A probe that the page's Content-Security-Policy blocks is ignored; that case is untested.

**Cost.** One HTTP request before such a WebSocket.

**Test.** `web/test/connection.test.js`.
