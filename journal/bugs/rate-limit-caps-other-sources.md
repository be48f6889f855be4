# rate-limit-caps-other-sources

**Found by** a model that read the change for [policer-pauses-viewers](policer-pauses-viewers.md).

**How it showed.** After one source had exceeded the forwarder's rate limit, the Go client's `EncoderTarget.UplinkKbps` was at most 2,400 for every source, until the client closed. An excessive microphone had that effect too.

**Cause.** The client kept one limit, in the state that outlives its transports, and ignored the SSRCs of the REMB message.

**Fix.** The limit belongs to the named video stream, and ends with its transport. It does not expire earlier, because the forwarder's limit is constant.

**Test.** `TestRateLimitOfOneSourceLeavesTheOthers` and `TestRateLimitEndsWithItsTransport`.
