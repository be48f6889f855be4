# refused-student-knows-one-gateway

**Found by** the model tester `verify-overload-3`.

**How it showed.** 900 Go clients and a browser had the URL of one of two gateways, and 800 of them were waiting for capacity when it was killed. The members resumed at the other gateway. None of the waiting students entered when capacity returned: they kept trying the dead gateway.

**Cause.** Only `joined` and `waiting` named the other gateways. A student can be refused for minutes.

**Fix.** A connection's first `overloaded` for a newcomer is followed by a `gateways` message, which both clients already apply. In the same run, all enter within 20 s of the capacity.

**Cost.** One short message per refused connection.

**Still open.** A client that gets only `unavailable` or a refused handshake still knows only its link's gateway. Announcing the others after `unavailable` was not tried: each such client would then pass over all gateways during an outage. A refused handshake can carry no list. `TestNewcomerThatGetsUnavailableLearnsOfOtherGateways` is expected to fail.

**Test.** `TestRefusedNewcomerLearnsOfOtherGatewaysOnce`.
