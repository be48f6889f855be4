# join-unanswered-on-lossy-path

**Found by** a model tester, in the simulator.

**How it showed.** At a round trip of 470 ms and 3% loss, a join had no answer for 7.6 s.

**Cause.** TCP repeated a segment of the answer twice, after an earlier loss on the same connection. The answer was due after 4.59 s. The Go client allowed for one retransmission, and closed the connection after 4.35 s.

**Fix.** The timeout of an opening connection also allows the time that a replacement would need to get as far: four round trips for the first message.

**Still open.** TCP's own backoff can exceed 5 s. At 450 ms and 3% loss, a trial build with four round trips left 7 of 6,000 simulated joins unanswered, against 11. Three losses of one segment cost (1 + 2 + 4) × 650 ms, after 1.8 s of round trips. In a numerical model of eight segments with TCP's backoff, 2.5% of the joins are late at the test's 600 ms and 8% loss, and 0.06% with a second connection in parallel. That was not built: a `Host` has one connection, the later join would take over the earlier one's session, and gateways would have twice the handshakes.

**Cost.** The client leaves a gateway that hangs after its handshakes two round trips later.

**Test.** `TestConnectionOutlastsRetransmissionsOfJoinAndAnswer`. The open part: `TestKnownBugsOfOverloadAndFailover/tcp-retransmissions-outlast-join-deadline`.
