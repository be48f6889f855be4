# reload-while-reconnecting-expires

**Found by** the model tester `t-store`.

**How it showed.** A reload while the page was leaving a lost zone started at that zone again, and the session expired.

**Cause.** A regression of firefox-reload-in-lost-zone-expires: the gateway that had answered last stayed first after its timeout.

**Fix.** A timeout ends that preference, and any message sets it.

**Test.** `connection.test.js`.
