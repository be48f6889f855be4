# private-reply-is-public

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A student opened the chat after the notice of a private message, typed and pressed Enter. The class read it.

**Cause.** Only the small field To told the audience.

**Fix.** The first message after a private one is held back once, with its audience named, unless it goes to that sender or the user has chosen a recipient since.

**Rejected.** Selecting the sender automatically, which sends a teacher's next announcement to one student.

**Test.** `web/test/lesson_state.test.js`.
