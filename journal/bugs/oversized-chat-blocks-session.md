# oversized-chat-blocks-session

**Found by** the model tester `clients`.

**How it showed.** A text of 300,000 bytes caused 173 disconnections in 40 s, and blocked later requests.

**Cause.** The gateway closed the connection, and both clients repeated the request.

**Fix.** They refuse any request beyond the message limit with `invalid_request`.

**Cost.** Each request is encoded once more. Not measured.

**Test.** `TestRefuseOversizedRequestWithoutSendingIt`, `web/test/outcomes.test.js`.
