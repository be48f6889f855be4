# srtcp-index-wrap

**Found by** a model that reviewed the adoption code.

**How it showed.** By reading only: after 2^31 RTCP packets, a session would repeat a nonce.

**Cause.** Neither the forwarder nor the Go client checked the index.

**Fix.** Both stop at the last index and end the transport. The client offers a new one, with new keys.

**Cost.** None before that.

**Test.** `TestEndSessionBeforeItsSRTCPIndexWraps`, `TestReplaceTransportBeforeItsSRTCPIndexWraps`.
