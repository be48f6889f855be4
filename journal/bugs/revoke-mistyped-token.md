# revoke-mistyped-token

**Found by** a model, by reading.

**How it showed.** `token revoke` reported success for a token with a changed character. The real one stayed valid.

**Cause.** The ID is a hash of the text, and nothing verified that text.

**Fix.** The command and the API verify the signature. A bare ID has none, and the model tester `verify-control` still got "Revoked token" for an invented one. The command now prints "Unverified" for an ID, and the API answers `is_verified: false`.

**Cost.** The command needs `token.keys`, or the ID. A mistyped ID still cannot be refused, because tokens are not stored, so its exit status is 0.

**Test.** `TestMistypedAPITokenHasNoID`, `TestAuditAndRevokeOneToken`, `TestRevokeMeetingTokensOnRealCluster`.
