# reload-loses-captions

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A reload emptied the transcript, showed hidden captions, and removed the final download. It also dropped the drafts of a poll, of rooms and of a caption.

**Cause.** None of them was in the saved state.

**Fix.** They are, and repeated captions are recognized by their ID.

**Test.** `web/test/lesson_state.test.js`.
