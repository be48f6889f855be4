# revoke-mistyped-token

**Found by** a model, by reading.

**How it showed.** `token revoke` reported success for a token with a changed character. The real one stayed valid.

**Cause.** The ID is a hash of the text, and nothing verified that text.

**Fix.** The command and the API verify the signature.

**Cost.** The command needs `token.keys`, or the ID. A mistyped ID still cannot be noticed: tokens are not stored.

**Test.** `TestMistypedAPITokenHasNoID`.
