# turn-refusals-have-wrong-codes

**Open.** Found by a model that [compared the TURN server with RFC 8656](../platform-conformance.md#turn).

**How it showed.** A TCP or IPv6 relay gets 508 instead of 442 or 440. `ChannelBind` to a peer that is no forwarder gets 401 instead of 403. A request that needs an allocation and has none gets no answer instead of 437.

**Cause.** pion/turn chooses these answers. A fix needs a fork or a second parser in front of it, and none was attempted.

**Test.** `TestRefusalsHaveStandardErrorCodes`, expected to fail. It has no case for IPv6.
