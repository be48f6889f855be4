# refused-student-knows-one-gateway

**Found by** the model tester `verify-overload-3`.

**How it showed.** 900 Go clients and a browser had the URL of one of two gateways, and 800 of them were waiting for capacity when it was killed. The members resumed at the other gateway. None of the waiting students entered when capacity returned: they kept trying the dead gateway.

**Cause.** Only `joined` and `waiting` named the other gateways. A student can be refused for minutes.

**Fix.** A connection's first `overloaded` for a newcomer is followed by a `gateways` message, which both clients already apply. In the same run, all enter within 20 s of the capacity.

**Cost.** One short message per refused connection.

**Second fix.** A client that got only `unavailable` or refused handshakes still knew only its link's gateway.

- A newcomer's first `unavailable` or `outcome_unknown` on a connection, and each retryable error with which the gateway ends a connection, now has `gateways` in the same message. A separate message could arrive after the client had left.
- Both clients take such a list only if it is longer than the one they know. Otherwise each refusal of an outage would restart their backoff and their pass over the gateways.
- A refused handshake can carry no list: it is not authenticated, so whoever forged it would get the token. The meeting page therefore takes the list from `/check-token`, which it calls anyway. That also covers a gateway that fails during the device check.

On real processes, 100 newcomers got `unavailable` from paused global controllers, and their gateway was then killed. All entered after the outage, against none before.

**What stays.** A program that has completed no handshake with the service knows only the gateways that it was configured with.

**Cost.** One URL and zone per listed gateway in those messages. In an outage of the cluster, a newcomer now makes one pass over its gateways, as a member does. Neither is measured.

**Tests.** `TestRefusedNewcomerLearnsOfOtherGatewaysOnce`, `TestNewcomerThatGetsUnavailableLearnsOfOtherGateways`, `TestRefusalNamesGatewaysOncePerNewcomerAfterTheyAreKnown`, `TestOnlyStartingGatewayHoldsJoinUntilItHasLease`, the last two traces of `gateway_choice.txt`, and `gateway_outage.test.js`.
