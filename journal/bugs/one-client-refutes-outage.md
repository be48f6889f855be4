# one-client-refutes-outage

**Found by** the model tester `tester-second`.

**How it showed.** A forwarder lost its path to all clients but one. Its five classes stayed frozen for the 40 s measured, beside a healthy forwarder. The fix of client-udp-outage-fences-forwarder had caused it.

**Cause.** One connected client refutes both the fence and the forwarder's own report of unreachability, and nothing acted on a single meeting.

**Fix.** The forwarder reports each meeting in which most members with media, and at least two, have completed no handshake for 10 s. The leader moves that meeting to a forwarder that it has not tried, and fences and excludes none. A threshold on the share of connected clients was rejected: in client-udp-outage-fences-forwarder, 11 of a healthy forwarder's 12 classes are silent. The report has one additive field, and no stored record changes. Mixed versions were not run.

**Cost.** One run each:

- Four of the five classes move after 16.3 s. The tester measured 9.5 s for all five with the earlier fence.
- A class without UDP tries each forwarder once, and may end in another zone. In a 45 s outage, all 22 such classes did, and had video within 0.4 s of the repair. Nothing was fenced, and the other classes neither moved nor froze.

**Test.** `TestConnectedClientDoesNotHideAnUnconnectedMajority`, `TestUnconnectedMajorityMovesItsMeetingAndExcludesNoForwarder`.

The fifth class, in which one of two members still reached the forwarder, is unconnected-minority-stays.md. By reading, the forwarder keeps getting meetings, each of which leaves it after 10 s.
