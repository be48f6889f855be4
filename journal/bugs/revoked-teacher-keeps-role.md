# revoked-teacher-keeps-role

**Found by** the model testers `record-5` and `history`.

**How it showed.** A session that had resumed with another token of its participant survived the revocation of the teacher's token that started it.

**Cause.** The owner checked only the token of the last connection, while the role stayed in the roster.

**Fix.** The session's record has its token's ID and issue time. The revocation of that token, or of the last connection's, ends it.

**Rejected.** Refusing a resume with another token would break clients that refresh theirs.

**Cost.** About 25 bytes per member in the store. Sessions that an earlier release has started have no stored token.

**Test.** `TestRevocationEndsSessionThatResumedWithAnotherToken`.
