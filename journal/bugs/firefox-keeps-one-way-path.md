# firefox-keeps-one-way-path

**Found by** the model tester `verify-pages-3`. It was a regression of [the ranking of nominations](firefox-false-address-change.md), and was never released.

**How it showed.** Behind a firewall that passes outgoing UDP and drops the responses, Firefox got no media connection within 40 s, although ICE-TCP worked. If the firewall began to drop them during the lesson, the next drain froze a listening Firefox until the drain after it, 94 s later.

**Cause.** The check over UDP arrives and has the higher priority, so the forwarder ignored the nomination of TCP. The ranking relied on the client's DTLS or RTCP packets to correct that. But the forwarder is the DTLS client, and its ClientHello went over UDP, and a listening Firefox sent no RTCP that moved the session.

**Fix.** A path's priority counts only once the client has answered there: with its consent, or before the keys with DTLS. Until then an alternative with consent replaces it. A better path replaces the selected one when its consent arrives, so the repetitions of an unanswered check interrupt nothing.

**Result.** At a round trip of 40 ms, Firefox joins over TCP at once. A drain freezes it for 0.2 s, and a crash for 0.6 s. With both paths working, 7 joins and 7 drains at 80 and 600 ms caused no reconnection.

**Cost.** If the check over TCP overtakes the answer over UDP, the session uses TCP until that answer arrives.

**Test.** `TestHandshakeFollowsThePathThatTheClientUses` and `TestAggressiveNominationSelectsThePathWithConsent`. The first had passed only because its client sent DTLS before any ClientHello.
