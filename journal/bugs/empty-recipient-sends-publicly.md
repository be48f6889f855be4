# empty-recipient-sends-publicly

**Found by** a model tester of the pages, in Chromium.

**How it showed.** `sendChat(text, {to: ''})` sent a public message. So did `{to: undefined}`, a misspelled property, and an ID in place of the object.

**Cause.** The protocol reads an empty `to` as none, and ignores unknown properties.

**Fix.** The browser client rejects each with a `TypeError`, as the HTTP API refuses an empty `to`.

**Test.** `web/test/lesson_state.test.js`.
