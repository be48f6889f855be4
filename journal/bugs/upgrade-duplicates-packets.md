# Packets went out on two transports during the upgrade

**Found by:** the model tester `operator`.

**Symptom:** The checker reported 38 to 98 overlaps in a rolling upgrade from the first version. Chat that a gateway of that version had acknowledged could be missing without a gap mark.

**Cause:** A forwarder of that version ignores `is_held`, so it sent while the previous transport still did. The gap was marked only if such a gateway had rewritten the roster head.

**Fix:** For a move to such a forwarder, the gateway releases the previous transport before the handshake. The leader marks a roster that it gives to such a gateway, and the next owner then stores a gap.

**Attempts:** The first guess was that the old forwarder hands over no positions. Moves away from it needed no change.

**Cost:** Those moves freeze the picture until the handshake and a keyframe. In one run each, 32 of 46 sessions had main-tile freezes, against 22 before.

**Test:** `TestMoveToFirstVersionReleasesPreviousTransportBeforeHandshake`, `TestChatHasGapAfterOwnerOfFirstVersion`.
