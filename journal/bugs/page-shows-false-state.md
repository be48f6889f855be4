# page-shows-false-state

**Found by** two model testers who used the pages.

**How it showed.** Eleven wrong marks, counts, notices and controls, such as a speaker mark that stayed in silence.

**Cause.** Each was derived from a related value: the last dominant speaker, UTF-16 units, any replayed message, or the roster while in the lobby.

**Fix.** The speaker mark needs decoded audio energy within 2 s. The unread count starts after the last message read. Excess characters are graphemes. The search ignores diacritics and punctuation. A new screen turns the gallery to its page. The lobby, link, storage, notice and focus cases have their own conditions.

**Cost.** A browser that reports no energy of its own microphone does not mark its own tile.

**Test.** `web/test/page_state.test.js`, `web/test/rejoin.test.js`.
