# turn-refusals-have-wrong-codes

**Found by** a model that [compared the TURN server with RFC 8656](../platform-conformance.md#turn).

**How it showed.** A TCP or IPv6 relay got 508 instead of 442 or 440. `ChannelBind` to a peer that is no forwarder got 401 instead of 403. A request got no answer instead of 437 if it lacked its allocation, and instead of 441 if the allocation was another user's.

**Cause.** pion/turn 5.1.5 chooses these answers.

**Fix.** Each connection has its own instance of the library, which handles one message between two reads and reports its verdict on the credentials. The connection replaces the code of such a refusal, and answers an authentic request that the library has dropped.

**Wrong guess.** This seemed to need a fork, or a second implementation of the authentication.

**Cost.** A look at the header of each relayed message.

**Test.** `TestRefusalsHaveStandardErrorCodes`.
