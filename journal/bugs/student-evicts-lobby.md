# student-evicts-lobby

**Found by** the model tester `lessons`.

**How it showed.** A student sent `change`, then `moderate` with the same `request_id`. With `end`, everybody in the lobby got `meeting_ended`.

**Cause.** The roster acknowledged the repeated ID, and the gateway then acted on the new body as a side effect of that reply.

**Fix.** Replies have no side effects. Waiting joins are [decided from the roster](lobby-decisions-not-stored.md), and enforcement starts when a commit has a moderation. A `chat` and a `change` with one ID are one request too.

**Cost.** Not measured.

**Test.** `TestRepeatedRequestIDWithModerationBodyHasNoEffect`, `TestChatAndChangeShareRequestIDs`.
