# forwarder-without-egress

**Found by** the model tester `record`.

**How it showed.** Ten classes had no media for 60 s on a forwarder that could receive but not send.

**Cause.** A report of silence counted for less time than a fence needs, and any received datagram made the forwarder count as reachable.

**Fix.** A member's silence lasts until its next transport connects. A forwarder that gets datagrams but completes no handshake for 10 s is unreachable.

**Failed attempts.** A timeout of 2 s for the handshake moved a class with a round trip of 1 s. `TestNoTimeoutExpiresAtOneSecondRoundTrip` showed it.

**Cost.** The classes had video after 8.6 s in one run.

**Test.** `TestSilenceLastsUntilTheReplacementTransportsConnect`, `TestConnectivityChecksWithoutAHandshakeDoNotShowReachability`.
