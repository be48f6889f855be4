# join-unanswered-on-lossy-path

**Found by** a model tester, in the simulator.

**How it showed.** At a round trip of 470 ms and 3% loss, a join had no answer for 7.6 s.

**Cause.** TCP repeated a segment of the answer twice, after an earlier loss on the same connection. The answer was due after 4.59 s. The Go client allowed for one retransmission, and closed the connection after 4.35 s.

**Fix.** The timeout of an opening connection also allows the time that a replacement would need to get as far: four round trips for the first message.

**Still open.** TCP's own backoff can exceed 5 s. At 450 ms and 3% loss, a trial build with four round trips left 7 of 6,000 simulated joins unanswered, against 11. Three losses of one segment cost (1 + 2 + 4) × 650 ms, after 1.8 s of round trips. In a numerical model of eight segments with TCP's backoff, 2.5% of the joins are late at the test's 600 ms and 8% loss, and 0.06% with a second connection in parallel. That was not built: a `Host` has one connection, the later join would take over the earlier one's session, and gateways would have twice the handshakes.

**Second attempt.** A join has 19 segments: 6 for the handshakes, 7 for its 10 kB, and 6 for the answer's 9 kB. Two remedies were tried in the simulator's connection only, with 30,000 joins each at 450 ms and 3% loss.

| Connection | Unanswered after 5 s |
|---|---|
| Unchanged | 57 |
| Join and answer compressed with deflate | 11 |
| Two handshakes in parallel, and the join on the faster one | 20 |
| Both | 2 |

So a sender can do better, but neither remedy ends the bug, and neither was built into the product. Both add work for an overloaded gateway before it has checked a token.

**Third attempt.** The backup connection of address-change-stalls-handshake.md does not help: 30 of 20,000 simulated joins are unanswered with and without it, at 450 ms and 3% loss. It opens after 1.7 s without progress and needs another 1.8 s, which is about when the timeout would have replaced the connection. Opening it earlier would add handshakes at every gateway that is merely busy.

**Fourth attempt.** The backup now opens earlier on long paths, and the timeout waits for it. At 450 ms and 3% loss, 6 of 6,000 simulated joins are unanswered, against 7. That is no change.

**Fifth attempt.** From a round trip of 300 ms, the backup opened as soon as a handshake or the first message was an eighth of a round trip late. At 450 ms and 3% loss, 13 of 12,000 simulated joins were unanswered, against 15, on the same 12 seeds. Most were the same joins, so it was not kept.

**Arithmetic,** whose four figures a second model developer has reproduced. For a round trip *T* and independent losses of rate *p*:

- Each of the 8 flights waits for its slowest segment. One of *n* segments needs at most *k* retransmissions with probability (1 − *p*^(*k*+1))^*n*, and *k* cost (2^*k* − 1) × (*T* + 200 ms). A join is late if 4*T* and these costs exceed 5 s.
- At 450 ms and 3%, that gives 0.14% of the joins, and 0.035% with one segment per flight, the least for one connection. At 600 ms and 8% it gives 9.3% and 2.5%. Like the simulator, this omits fast retransmission, which helps flights of several segments.
- No sender reaches zero: all *N* packets that it sends within 5 s are lost with probability *p*^*N*.

**Cost.** The client leaves a gateway that hangs after its handshakes two round trips later.

**Test.** `TestConnectionOutlastsRetransmissionsOfJoinAndAnswer`. The open part: `TestKnownBugsOfOverloadAndFailover/tcp-retransmissions-outlast-join-deadline`.
