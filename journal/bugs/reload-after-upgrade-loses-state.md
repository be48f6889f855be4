# reload-after-upgrade-loses-state

**Found by** the model tester `tester-lessons`, by reading.

**How it showed.** The first reload after an upgrade lost unsent chat. If the new page came over 3 s late, the service worker kept it without its scripts.

**Cause.** The saved chat had another field, and the worker stored every response.

**Fix.** The page also reads the old field. The worker stores only a response that it serves.

**Cost.** Not measured.

**Test.** `web/test/reload_storage.test.js`.
