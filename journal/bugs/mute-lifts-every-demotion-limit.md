# mute-lifts-every-demotion-limit

**Found by** a model review.

**How it showed.** In a unit test, a pending mute in one zone let the leader demote two gateways of another at once.

**Cause.** Any unenforced path lifted the rate limit for all gateways.

**Fix.** It is lifted only for a gateway that does not reach that forwarder or the store. While that forwarder is not among the four probed ones, this is unknown, and it is lifted for all.

**Test.** `TestPendingMuteLiftsNoLimitOnGatewaysThatCanEnforceIt`.
