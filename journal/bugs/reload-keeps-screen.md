# reload-keeps-screen

**Found by** the model tester `clients`.

**How it showed.** After a reload in Firefox, or during a reconnection, a dead screen stayed the class's main tile.

**Cause.** The new page assumed that the old page's last `change` had arrived.

**Fix.** It repeats that change before it publishes anything.

**Cost.** One more request per reload.

**Test.** `web/test/rejoin.test.js`.
