# unconnected-minority-stays

**Found by** the model tester `tester-second`, as a part of one-client-refutes-outage.

**How it showed.** If a forwarder loses its path to at most half of a class, those members have no media until it returns.

**Cause.** A meeting moves only if most of its members complete no handshake. Fewer look like students behind a firewall.

**Fix.** Only another forwarder tells the two apart, so the class tries one. The forwarder reports the members who have replaced their transport and completed no handshake for 10 s. The leader moves their meeting once, preferably to another home zone, and suspects no forwarder. The interval between such moves doubles from 30 s to 10 minutes, and a meeting of over 50 needs 2% of its members. If a meeting has several forwarders, its owner gives such a member each in turn instead. The report has one additive field.

A second forwarder for those members alone was rejected: consolidation would undo it, and two firewalled students would make an idle forwarder look unreachable.

**Cost.** A student who reaches no forwarder costs the class one planned move, or 8 in 45 minutes by rejoining all the time. A member who reaches neither the first forwarder nor the second stays without media, as do under 2% of a large meeting on one forwarder.

**Test.** `TestMinorityThatDoesNotReachItsForwarderIsReported`, `TestClassMovesOnceForAMemberWhoDoesNotReachItsForwarder`, `TestMemberWhoseTransportsDoNotConnectTriesEachForwarderInTurn`. In the tester's script, the fifth class had video after 16.3 s, like the others. The faulty forwarder was fenced in that run.
