# call-on-crosses-rooms

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A student in another room was asked to speak, unheard, and the call for help disappeared.

**Cause.** The button ignored the rooms.

**Fix.** It reads "Join and call on", and does both.

**Test.** `web/test/class_controls.test.js`.
