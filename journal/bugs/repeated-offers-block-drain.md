# repeated-offers-block-drain

**Found by** the model tester `overflow`.

**How it showed.** A student who sent an offer every 2 s made a drain time out.

**Cause.** Each offer renewed the old transport's timeout.

**Fix.** Three offers renew it. Offers that the server could not serve do not count, so an overload still costs no member its media.

**Cost.** A client that fails four handshakes in a move has no media until one succeeds.

**Test.** `TestOnlyServerRefusalsPostponeMoveWithoutLimit`.
