# dead-member-looks-present

**Found by** a model tester of the pages, in Chromium.

**How it showed.** After the crash of the teacher's tab, the last picture stayed unmarked for 15.5 s.

**Cause.** Only the member's expiry changed the tile.

**Fix.** A camera's tile says "Video interrupted" after 3 s without a decoded picture.

**Cost.** One more reading of the statistics per second. A member without a camera gets no mark.

**Test.** `web/test/class_controls.test.js`.
