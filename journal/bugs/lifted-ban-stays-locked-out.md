# lifted-ban-stays-locked-out

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A student whose ban was lifted read "This meeting is locked", and the teacher saw nothing.

**Cause.** A removal ends the admission, so the lock applies.

**Fix.** The teacher reads that the lock keeps the student out.

**Test.** `web/test/class_controls.test.js`.
