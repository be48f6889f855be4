# called-student-keeps-turn

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A called student who muted themself could speak again, and the button that ends the turn was gone.

**Cause.** The button followed the microphone, not the permission.

**Fix.** It stays, struck through, while the student may speak.

**Test.** `web/test/class_controls.test.js`.
