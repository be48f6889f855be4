# unconnected-minority-stays

**Found by** the model tester `tester-second`, as a part of one-client-refutes-outage.

**How it showed.** If a forwarder loses its path to at most half of a class, those members have no media until it returns.

**Cause.** A meeting moves only if most of its members complete no handshake. Fewer look like students behind a firewall.

**Fix.** Only another forwarder tells the two apart. The forwarder reports the members who have replaced their transport and completed no handshake for 10 s. The leader adds a forwarder for them, preferably in another home zone, and suspects none. The owner gives such a member each of the meeting's forwarders in turn. The report has one additive field.

The first fix moved the whole class; see minority-move-strands-teacher.md, which also has the costs.

**Cost.** A member who reaches neither the first forwarder nor the second stays without media.

**Test.** `TestMinorityThatDoesNotReachItsForwarderIsReported`, `TestUnconnectedMemberGetsAFallbackAndMovesNobodyElse`, `TestMemberWhoseTransportsDoNotConnectTriesEachForwarderInTurn`.
