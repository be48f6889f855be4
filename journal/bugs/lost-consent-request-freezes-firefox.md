# lost-consent-request-freezes-firefox

**Found by** the model tester `verify-pages-3`. It was a regression of [the consent check for every port](rebinding-lacks-consent.md), and was never released.

**How it showed.** One lost datagram after a drain or a forwarder's crash froze a listening Firefox for 5.2 to 6.1 s, in 3 of 3 faults at a round trip of 40 ms. After a crash, Chromium froze for 1.9 s.

**Cause.** The forwarder sent a consent request only after a datagram from the address. Firefox has a new port after each adoption, sends one check from it, and then nothing until its next check about 5 s later.

**Fix.** The session's service repeats the request to the selected address every 100 ms, until the consent timeout, which was 1 s and [is now 5 s](outage-during-failover-freezes-firefox.md).

**Result.** With the same loss, a drain freezes Firefox for 0.3 s, and a crash for 0.7 to 0.8 s.

**Cost.** A member that forges a source address directs up to 10 STUN requests there instead of one. It could already do that with 10 datagrams.

**Test.** `TestConsentRequestIsRepeatedUntilTheTimeout`.
