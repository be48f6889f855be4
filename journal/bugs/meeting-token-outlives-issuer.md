# meeting-token-outlives-issuer

**Found by** a model's review of the documented limits.

**How it showed.** The holder of a leaked API token could issue teachers' tokens and playback links for up to a year ahead. They stayed valid after its revocation, and students' tokens have no audit record by which to find them.

**Cause.** A token did not name its issuer.

**Fix.** The API adds the claim `issuer_token_id`, and every check of a revocation looks that ID up too. A session stores it, so a resume with another token does not escape.

**Not covered.** A restore's cutoff does not extend to issued tokens, because that would end every class. A platform's launch names no issuer, because `school revoke` promises that running lessons continue. Such a token is in no link, and starts sessions for 2 hours. Tokens from before the upgrade lack the claim.

**Cost.** A token is about 50 bytes longer, and the session's record has field 90. Revoking an API token as a routine now ends its classes, so the changelog says to let it expire.

**Test.** `TestRevocationOfAPITokenCoversItsMeetingTokens`, `TestRevocationEndsSessionThatResumedWithAnotherToken`, `TestRevocationOfAPITokenCoversItsPlaybackLinks`. The last one fails if the API omits a link's issuer, which `TestPlaybackTokenNamesItsIssuer` does not notice.
