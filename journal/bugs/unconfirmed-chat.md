# unconfirmed-chat

**Found by** the model tester `clients`, and two model testers who used the pages.

**How it showed.** A stored message was shown as unsent, later ones overtook an unsent one, and one vanished after a leave.

**Cause.** The page treated an unknown outcome as a refusal, and saved its outbox only with a running session.

**Fix.** An unanswered message keeps the ID that it has if it was stored, and leaves the outbox when the replay has that ID. The messages behind it end as not sent. The outbox outlasts a leave.

**Cost.** A draft is lost in the one reload that changes from the previous page to this one.

**Test.** `web/test/rejoin.test.js`.
