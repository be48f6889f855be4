# rebinding-lacks-consent

**Found by** a model's audit.

**How it showed.** An authentic RTCP packet with a forged source address sent the member's media to that address, for as long as such packets came. So did a nominating check, and the first check of an adoption.

**Fix.** An address that has not carried the handshake gets no media until it has answered a STUN request with a random transaction ID (RFC 7675), signed with the client's ICE password. Three kinds of address have already proved that: the exact one that consented to a predecessor (`Association.consented_address`), an allocation whose check one of the cluster's TURN servers has signed, and a connection of the ICE-TCP bridge. The request follows an address's first check, so a client that nominates later waits for nothing.

A browser restarts ICE without signaling, also while no gateway is reachable, and then has a new password. The page appends it to the forwarder's username fragment in the reused answer, so each check carries it. It is encrypted with a keystream from the offer's password and the new fragment. The forwarder keeps the credentials per address, because the earlier ports continue their checks.

| Option | Verdict |
|---|---|
| Wait for the client's next check from the address | Not built. Its source address can be forged too |
| Send to any address meanwhile, for at most 1 s per 30 s | The first fix. A member could still direct that second anywhere |
| Do so only for other ports of the consented IP address | The second fix. A school's or a carrier's NAT shares that address among many people |
| Take a 401 with the right transaction ID for the consent of a restarted browser | Part of both. Another application's ICE agent refuses in the same way |
| Pass the new password in clear | A prototype. Anybody on the path could have signed checks to the browser |
| Wait for the echo of a sender report in RTCP | Not built. Receiver reports are up to 1 s apart, and the proof would itself be sent before consent |

**Cost.** A [change of the IP address](../address-changes.md) interrupts media for one more round trip. No rule avoids that, because the first datagram from an address looks like a forged one. Simulated on 24 paired seeds from 7800001, with 6 changes per member and minute:

| Round trip, ms | Main tile frozen, s/h | Missing audio, s/h | Seeds that break check 9 |
|---|---|---|---|
| 60 to 100 | 0.6 to 1.5 | 12 to 27 | 0, as before |
| 160 to 200 | 8 to 23 | 73 to 91 | 0, as before |
| 250 to 300 | 29 to 189 | 109 to 167 | 2, as before |

`unstable-links.yaml`, with 0.5 changes per minute, went from 35.9 to 36.5 s/h on 4 seeds. A switch to an external TURN server also takes that round trip.

An adoption takes it too if the client's port changes, as in Firefox and behind a symmetric NAT. With real processes behind a relay that changes the port, at a round trip of 150 ms, the longest gaps in ms of three faults each were:

| Fault | Chromium before | After | Firefox before | After |
|---|---|---|---|---|
| Forwarder killed | 200 to 300 | 383 to 517 | 320 to 403 | 553 to 624 |
| SIGTERM | 217 to 283 | 383 to 500 | 319 to 419 | 519 to 586 |

A browser client that restarts ICE without the suffix is [told to open a new connection](restart-without-password-freezes.md).

**Test.** `consent_test.go`, and `ice_restart.test.js` in `web/test` and `web/test/network`. The last fails if the page omits the suffix. `external_turn.test.js` has both browsers behind coturn.
