# chat-stops-following

**Found by** two model testers who used the pages.

**How it showed.** After a send, neither the message nor the replies were in view.

**Cause.** The "Sending…" row shrank the log, which then counted as scrolled up.

**Fix.** Only scrolling up ends the following. The log also follows a change of its size, and the reader's own send.

**Cost.** Not measured.

**Test.** `web/test/page_state.test.js`.
