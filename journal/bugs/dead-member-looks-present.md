# dead-member-looks-present

**Found by** a model tester of the pages, in Chromium.

**How it showed.** After the crash of the teacher's tab, the last picture stayed unmarked for 15.5 s.

**Cause.** Only the member's expiry changed the tile.

**Fix.** A camera's tile says "Video interrupted" after 3 s without a decoded picture.

**Wrong guess.** A track is also idle while its slot has no source, so the first version marked a camera that had just been turned on. The count now starts when a tile shows the track.

**Cost.** One more reading of the statistics per second. A member without a camera gets no mark.

**Test.** `web/test/class_controls.test.js`. `crashed_member.test.js` is an expected failure for a member without a camera.
