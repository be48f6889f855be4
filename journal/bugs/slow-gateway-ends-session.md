# slow-gateway-ends-session

**Found by** the model tester `clients-6`.

**How it showed.** A student joined with a link that had just become valid, and that gateway crashed. The other one, whose clock was 20 s slow, ended the session with `token_not_yet_valid`.

**Cause.** A resumption ignored the token's expiry, but not its `nbf`.

**Fix.** In a resumption, such a token counts as an expired one: it continues a session and starts none.

**Wrong guess.** Simply to accept it would have let a second `join` on the same connection start a session before `nbf`.

**Test.** `TestTokenThatIsNotValidYetOnlyResumes`.
