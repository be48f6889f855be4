# address-change-stalls-handshake

**Open.** Found by a model developer in the simulator, in 2 of 56 seeds of `galemeet simulate scenarios/unstable-links.yaml --packets --scale 0.5` on 6b80695. It has not been run with real processes.

**How it showed.**

- Seed 4021: a client's address changed during the handshakes of its first connection, and again during those of its second. They cost 2.5 and 2.3 s, and the join took 5.2 s.
- Seed 4010: a member's forwarder was killed during an outage of its link, so its media needed a resume. Its address changed at 37.2 s, while its second attempt was opening. It replaced that connection at 45.9 s.

**Cause.** A NAT's change of address ends a TCP connection silently. Only a forwarder reports the change, and these clients had none. To them the connection looks like a lossy path or an overloaded gateway, so they wait until `getHandshakeDeadline`: 2 s plus up to four round trips. An outage lengthens both terms. Failed connections double the first, and a retransmitted handshake counts as a round trip of 1 s.

**The simulator's share.** `virtualConnection.startHandshake` completes the pending handshake even after the address has changed. In seed 4010 that restarted the timeout. A trial build without it replaced the connection at 40.5 s, and passed the seed. The simulator is unchanged: a change just after that handshake has the same effect, as the test's third case shows.

**Failed attempt.** A `firstMessageTimeout` of 1 s passes the two cases of a join, and 250 ms passes all three. Both close connections that TCP is still repairing, and fail `TestJoinWithOneSecondRoundTripAndLostSegments` and `TestConnectionOutlastsRetransmissionsOfJoinAndAnswer`.

**Left to try.** Open a second connection beside a stalled one. That changes `Host`, which has one connection, and adds handshakes on overloaded gateways; see bug-join-unanswered-on-lossy-path.md. By reading, the browser client has the same bug with its `CONNECT_TIMEOUT_MS` of 5.5 s.

**Test.** `TestAddressChangeDuringHandshakesDoesNotDelayJoin`, expected to fail. It scripts the handshakes in virtual time, without media or a seed, and requires an answer within 5 s. The client's random backoff adds up to 0.1 s of variation.

| Case | Answer after |
|---|---|
| One change during a join, 400 ms round trip | 5.6 s |
| Two changes during a join, 100 ms round trip | 5.5 s |
| One change during a resume after an outage, 40 ms round trip | 8.3 s |
