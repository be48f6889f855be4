# restart-without-password-freezes

**Found by** a model tester with real browsers. It was a regression of [the consent check for every port](rebinding-lacks-consent.md), and was never released.

**How it showed.** With the browser library of b5090c41, each drain or crash froze Firefox for 9 to 12 s, and a blocked port froze Chromium for 7 s.

**Cause.** That library passes no password with an ICE restart, so its new port cannot sign a consent. The forwarder knew that from the first check, but left the client to its own timeouts.

**Fix.** If the selected address has another username fragment than the offer and no password, the forwarder reports `consent_failure`. The owner releases the transport and sends `rehome`, which every client supports. No address gets media without consent.

| Option | Verdict |
|---|---|
| Take the browser's 401 for consent | Rejected earlier: another application's ICE agent refuses in the same way |
| Report `uplink_timeout` with `has_failed` | Not built. The client answers with `report_silence`, so a class of such pages would leave a healthy forwarder |
| Offer such pages no adoption | Not built. It needs a marker of the library's version, and does not cover a blocked port |

**Result.** Real processes on four cores, with the page of b5090c41, a round trip of 150 ms and no ICE-TCP. Longest gaps in ms, of one fault before and two after:

| Fault | Firefox before | After | Chromium before | After |
|---|---|---|---|---|
| Forwarder killed | 10,533 | 1,184, 1,444 | 517 | 317, 533 |
| SIGTERM | 12,158 | 1,267, 1,289 | 483 | 400, 417 |
| Port blocked | 13,030 | 1,643, 1,723 | 8,250 | 967, 967 |

With ICE-TCP, three faults of each kind froze Firefox for 1.2 to 1.9 s, and Chromium for at most 1.1 s.

The current library passes the password only with the answer. With that answer delayed by 0.4 to 1.5 s, Chromium's new port sent no check before it, and neither browser got a `rehome`.

**Cost.** One more kind of event, which an earlier gateway ignores. Such a page needs a handshake where the current library needs none, which takes about 0.8 s more at this round trip.

**Test.** `TestRestartWithoutPasswordIsReportedOnce`, `TestConsentFailureRequestsNewConnection` and `TestConsentFailureOfAdoptionRequestsNewConnection`.
