# firefox-navigation-keeps-screen

**Found by** the model tester `t-browser`.

**How it showed.** A Firefox teacher opened another page in the meeting's tab. The screen stayed on in the roster for 15 s. Closing the tab turns it off at once.

**Cause.** Firefox closes the WebSocket when a navigation starts, so the change that `suspend()` sends is lost.

**Fix.** Without an open WebSocket, `suspend()` sends a resume and the change with `navigator.sendBeacon`. The gateway passes them to the meeting as a short connection, so `connection_sequence` keeps a late beacon from undoing a change of the next page.

**Failed attempts.** At `beforeunload` the socket is already closing. A gateway could act on the close status 1001, but a cancelled navigation and a restarting proxy send it too, and would turn working cameras off.

**Cost.** The protocol has a new `POST /v1/signal`. The beacon goes once to one gateway. If that is down or of an earlier release, or a portal's `connect-src` forbids it, the sources stay on until the member expires.

**Test.** `firefox_navigation.test.js`, `TestServeMeetingsOnRealCluster/ApplyBeacons`.
