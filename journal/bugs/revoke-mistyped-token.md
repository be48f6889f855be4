# revoke-mistyped-token

**Found by** a model, by reading.

**How it showed.** `token revoke` reported success for a token with a changed character. The real one stayed valid.

**Cause.** The ID is a hash of the text, and nothing verified that text.

**Fix.** The command and the API verify the signature. A bare ID has none, and the model tester `verify-control` still got "Revoked token" for an invented one. The command now prints "Unverified" for an ID, and the API answers `is_verified: false`. That still looked like a success to a script, so the command also has the exit status 3.

**Rejected.** Refusing a bare ID would leave no way to revoke a token of which only the audit log's ID is known. Check digits would change the IDs that portals compute. The audit logs and rosters know only the IDs of tokens that were used.

**Cost.** The command needs `token.keys`, or the ID. A script that passes a correct ID must accept the status 3.

**Test.** `TestMistypedAPITokenHasNoID`, `TestAuditAndRevokeOneToken`, `TestRevokeMeetingTokensOnRealCluster`.
