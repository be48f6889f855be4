# static-screen

**Found by** the model tester `t-browser`.

**How it showed.** A canvas with one frame per slide, published as a screen, often stayed blank for viewers.

**Cause.** Such a track repeats no picture, so it answers no keyframe request.

**Fix.** After 1.2 s without a picture, the client makes the track repeat one. Shown with Chromium as the publisher only.

**Test.** `screen_repetition.test.js`.
