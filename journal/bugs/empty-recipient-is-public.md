# empty-recipient-is-public

**Found by** a model developer.

**How it showed.** A program on the WebSocket that left its recipient's variable empty sent `"to": ""`, and the whole room read the message.

**Cause.** `ParseMessage` decodes `to` into a string, so an empty value equalled an absent one. The browser SDK and the HTTP API told them apart.

**Fix.** A chat with an empty or null `to` gets `invalid_request`, with the HTTP API's text.

**Cost.** A public message is decoded twice. A client that serializes unset fields must omit this one.

**Test.** `TestChatWithEmptyRecipientIsRefused`.
