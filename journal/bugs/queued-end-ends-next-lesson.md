# queued-end-ends-next-lesson

**Found by** the model tester `tester-clients`.

**How it showed.** An `end` that was clicked in an outage ended another teacher's later lesson.

**Cause.** Unsent requests passed to the replacement session, in whatever lesson.

**Fix.** A moderation or chat message belongs to its session, and is refused between two sessions.

**Cost.** The teacher repeats the action.

**Test.** `web/test/requests.test.js`, `web/test/rejoin.test.js`.
