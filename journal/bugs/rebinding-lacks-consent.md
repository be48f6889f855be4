# rebinding-lacks-consent

**Found by** a model's audit.

**How it showed.** An authentic RTCP packet with a forged source address sent the member's media to that address, for as long as such packets came. So did a nominating check, and the first check of an adoption.

**Fix.** Each address that has not carried the handshake must answer a STUN request with a random transaction ID (RFC 7675). Another IP address gets no media before that. Another port of the IP address that last consented gets media meanwhile, for at most 1 s per 30 s, and so do the cluster's TURN servers and the ICE-TCP bridge. A successor learns that IP address from `Association.consented_ip`, so failovers and planned moves take no longer.

| Option | Verdict |
|---|---|
| Wait for the client's next check from the address | Not built. Its source address can be forged too |
| Send to any address meanwhile, for at most 1 s per 30 s | The first fix. A member could still direct that second anywhere |
| Wait at every new port too | It would add a round trip to each failover of Firefox, which restarts ICE, and of any client behind a symmetric NAT |

**Cost.** A [change of the IP address](../address-changes.md) interrupts media for one more round trip. No rule avoids that, because the first datagram from an address looks like a forged one. Simulated on 24 paired seeds from 7800001, with 6 changes per member and minute:

| Round trip, ms | Main tile frozen, s/h | Missing audio, s/h | Seeds that break check 9 |
|---|---|---|---|
| 60 to 100 | 0.6 to 1.5 | 12 to 27 | 0, as before |
| 160 to 200 | 8 to 23 | 73 to 91 | 0, as before |
| 250 to 300 | 29 to 189 | 109 to 167 | 2, as before |

`unstable-links.yaml`, with 0.5 changes per minute, went from 35.9 to 36.5 s/h on 4 seeds. A switch to an external TURN server also takes that round trip.

**Still open.** A browser restarts ICE without signaling, and the forwarder then lacks its password. Chromium and Firefox answer with error 401 and the transaction ID, which counts if the client's username fragment has changed. A TURN server's 401 has `REALM`, and does not count. Another ICE agent at the forged address can still be taken for the client. Closing that needs the new password at the forwarder, also while no gateway is reachable.

**Prototype, not merged.** The page appended its new password to the forwarder's username fragment and password in the reused answer, so each check carried it, and the forwarder accepted no 401. `address_change.test.js` passed in one run, with gaps of 950 ms in Chromium and 560 ms in Firefox. Three things remain: the password travelled in clear and needs encryption; TURN and adoptions were not run; and earlier pages and custom browser clients would need a new connection after each ICE restart.

**Test.** `consent_test.go`. `TestRefusalOfAnotherICEAgentIsNoConsent` is expected to fail.
