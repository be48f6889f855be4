# stale-pins-displace-interpreter

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A fifth pin replaced the interpreter's, although three pinned members had left.

**Cause.** The oldest pin was always replaced.

**Fix.** A pin without a tile is replaced first. It stays until then, so that a member who returns is large again.

**Test.** `web/test/class_controls.test.js`.
