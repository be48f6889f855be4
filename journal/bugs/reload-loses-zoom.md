# reload-loses-zoom

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A screen at 200% was at 100% after a reload.

**Cause.** The zoom was not in the saved view.

**Fix.** The view has the main screen's factor and position.

**Test.** `web/test/lesson_state.test.js`.
