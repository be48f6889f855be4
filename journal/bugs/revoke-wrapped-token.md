# revoke-wrapped-token

**Found by** the model tester `lessons`.

**How it showed.** `token revoke` reported success for a token with a line break, which stayed valid.

**Cause.** Base64 decoding ignores line breaks, and the token ID hashes the raw text.

**Fix.** White space is removed before both.

**Cost.** Not measured.

**Test.** `TestWrappedAPITokenHasSameID`.
