# resend-hides-audience

**Found by** a model tester of the pages, in Chromium.

**How it showed.** Send again published a message while To said "Privately", and the reverse.

**Cause.** A row keeps its own audience, which it did not show.

**Fix.** Each unsent message names its audience.

**Test.** `web/test/lesson_state.test.js`.
