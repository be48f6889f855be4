# lobby-admits-expired-token

**Found by** the model tester `lessons`.

**How it showed.** A student whose token expired in the lobby entered the next lesson and got its chat.

**Cause.** The expiry was checked only when the join arrived.

**Fix.** The commit that adds a member checks it. The lobby is checked every 500 ms, so the student gets `token_expired` at once.

**Cost.** A link that expires before the teacher arrives no longer admits. Not measured.

**Test.** `TestWaitingJoinIsRefusedWhenItsTokenExpires`.
