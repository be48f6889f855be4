# revoked-member-outlasts-takeover

**Found by** a model's review of the journal. It is the last part of `revocation-gaps`, after [revoke-mistyped-token](revoke-mistyped-token.md) and [meeting-token-outlives-issuer](meeting-token-outlives-issuer.md).

**How it showed.** On real processes, a member that did not resume after a takeover stayed in the roster for 14.8 s after its token's revocation. A member's media continues for that long.

**Cause.** An owner checked only the tokens of the sessions that had connected to it.

**Fix.** It also checks the token that the roster stores for each other session. The same member was removed after 0.3 s. A restore's cutoff is exempt: such a session may have ended after the backup, and would be reported as removed.

**Cost.** One lookup per tick for each member that has not resumed. Not measured.

**Test.** `TestRevocationEndsSessionThatHasNotResumedSinceTakeover`.
