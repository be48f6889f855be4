# retry-gets-another-version

**Found by** the model tester `record-5`.

**How it showed.** The retry of a chat message, vote or caption was acknowledged with the newest `roster_version`.

**Cause.** Their commits' versions were not kept.

**Fix.** Chat and ballots use their records' versions, and a session stores those of its last caption and of its last trimmed message.

**Cost.** Up to 16 bytes per session in the store.

**Test.** `TestRetryOfChatVoteAndCaptionGetsOriginalVersion`.
