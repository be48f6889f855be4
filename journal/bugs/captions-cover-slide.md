# captions-cover-slide

**Found by** a model tester of the pages, in Chromium.

**How it showed.** At 360x640, captions covered the slide, and a long one lost its start.

**Cause.** They lay over the stage, and were cut at the top.

**Fix.** From a lesson's first caption on, a phone gives them a quarter of the stage, which scrolls to the start of the newest.

**Test.** `web/test/class_controls.test.js`.
