# refused-joins-evict-members

**Found by** the model tester `overflow`.

**How it showed.** After a gateway was killed, 40 of 40 members expired, because refused newcomers held all connections of the other.

**Cause.** The limit applied before the join was read.

**Fix.** A connection beyond the limit may send its join, and a resume takes the slot of a connection that has not joined. Before the TLS handshake a resume cannot be recognized, so member timeouts pause while the owner sheds connections, for at most 2 minutes.

**Cost.** The queue for handshakes is a quarter shorter. In an overload, a member who has left can stay in the roster 2 minutes longer.

**Test.** `TestResumeTakesTheConnectionOfARefusedJoin`, `TestRefusalsDeferExpiryForABoundedTime`.
