# rebinding-lacks-consent

**Found by** a model's audit.

**How it showed.** An authentic RTCP packet with a forged source address sent the member's media to that address, for as long as such packets came. So did a nominating check, and the first check of an adoption.

**Fix.** Each address that has not carried the handshake must answer a STUN request with a random transaction ID (RFC 7675).

| Option | Verdict |
|---|---|
| Wait for the client's next check from the address | Not built. Its source address can be forged too |
| Send no media until the answer, as RFC 7675 requires | Not built. It adds a round trip to each [change of address](../address-changes.md) and each failover |
| **Send meanwhile, but at most 1 s per 30 s to addresses that do not answer** | Chosen |

A browser restarts ICE without signaling, and the forwarder then lacks its password. Chromium and Firefox answer with error 401 and the transaction ID, which counts if the client's username fragment has changed. A TURN server's 401 has `REALM`, and does not count. Another ICE agent at the forged address can still be taken for the client. Closing that needs the new password at the forwarder, also while no gateway is reachable.

**Test.** `consent_test.go`.
