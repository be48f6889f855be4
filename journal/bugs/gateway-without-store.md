# gateway-without-store

**Found by** the model tester `review`.

**How it showed.** A gateway that lost only the store kept its meetings, and accepted a revoked API token.

**Cause.** Only the leader's silence made a gateway report itself.

**Fix.** Each gateway reads the store twice a second. After 3 s without a result while it hears the leader, it refuses API requests, is not ready, and complains. The leader gives its meetings to gateways without that complaint.

**Cost.** Two linearizable reads per second and gateway. The new owner served after 7.6 s in one run.

**Test.** `TestGatewayWithoutStoreLosesItsMeetingsAndRefusesAPITokens`.
