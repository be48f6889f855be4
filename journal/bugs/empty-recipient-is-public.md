# empty-recipient-is-public

**Open.** Found by a model developer.

**How it shows.** A program on the WebSocket that leaves its recipient's variable empty sends `"to": ""`, and the whole room reads the message.

**Cause.** `ParseMessage` decodes `to` into a string, so an empty value equals an absent one. The browser SDK and the HTTP API tell them apart, and refuse it.

**Test.** `TestChatWithEmptyRecipientIsRefused` is an expected failure.
