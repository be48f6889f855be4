# join-url-works-repeatedly

**Open. Found by** a model, while it wrote the BigBlueButton API.

**How it shows.** Whoever has a copy of a join URL, as from a shared computer's history, gets that person's role throughout the lesson. Without `createTime`, it also works in later lessons.

**The reference does the same.** BigBlueButton's `join` (`ApiController.groovy` at 0036b573) checks the checksum, the password and an optional `createTime`, and then makes a new session for each request. Its tracker has one-time and expiring links as a request for a feature (bigbluebutton/bigbluebutton, issue 12634), and both would need a new parameter from the platform. Its `maxUserConcurrentAccesses` only ends a user's oldest session, as a second join does here.

**Why no fix is possible.** The platform signs the URL without contacting the server, from the name, role, meeting and `createTime`. It has no nonce and no time. Take two runs:

1. A teacher's browser crashes. The teacher presses the platform's button again, on that computer or another.
2. Somebody else opens the copy, on that computer or another.

The server gets the same URL with the same cookies from the same address, and the first run must succeed. Only the browser's `Referer` and `Sec-Fetch-Site` can differ. The copy's user controls both, and the platforms' mobile apps send those of a typed URL. Without `createTime`, the same holds for the next lesson. [Requiring that parameter](../learning-platforms.md#join) would stop every join of the clients that omit it, and protect none that send it.

**Remedy.** LTI's launch has a nonce, and works once.

**Test.** `TestCopyOfJoinURLGetsNoToken`, expected to fail.
