# rejoin-raises-lowered-hand

- **Found by** the model tester `t3-clients`.
- **Symptom:** a student lowered the hand while the uplink was down, one more message arrived, and the session expired. `setHand(false)` resolved, and the rejoin raised the hand.
- **Cause:** every message copied the roster's hand into the state that a rejoin restores, also while the change was pending. The restoration was queued behind that change.
- **Fix:** the roster's hand is not copied while a `setHand(false)` has no outcome. No cost. Sources do not have this mistake, by reading: the roster only turns them off, and a rejoin omits those with a pending change.
- **Test:** `a replacement session restores a raised hand unless the member is lowering it`, in `rejoin.test.js`.
