# firefox-navigation-keeps-screen

**Found by** the model tester `t-browser`.

**How it showed.** A Firefox teacher opened another page in the meeting's tab. The screen stayed on in the roster for 15 s. Closing the tab turns it off at once.

**Cause.** Firefox closes the WebSocket when a navigation starts, so the change that `suspend()` sends is lost.

**Fix.** Open after an attempt. Sending the change at `beforeunload` failed: the socket is already closing then. A gateway could act on the close status 1001, but a cancelled navigation and a restarting proxy send it too, and would turn working cameras off.

**Test.** `firefox_navigation.test.js`, expected to fail.
