# address-change-stalls-handshake

**Found by** a model developer in the simulator, in 2 of 56 seeds of `galemeet simulate scenarios/unstable-links.yaml --packets --scale 0.5` on 6b80695.

**How it showed.**

- Seed 4021: a client's address changed during the handshakes of its first connection, and again during those of its second. They cost 2.5 and 2.3 s, and the join took 5.2 s.
- Seed 4010: a member's forwarder was killed during an outage of its link, so its media needed a resume. Its address changed at 37.2 s, while its second attempt was opening. It replaced that connection at 45.9 s.

**Cause.** A NAT's change of address ends a TCP connection silently. Only a forwarder reports the change, and these clients had none. To them the connection looks like a lossy path or an overloaded gateway, so they wait until `getHandshakeDeadline`: 2 s plus up to four round trips. An outage lengthens both terms. Failed connections double the first, and a retransmitted handshake counts as a round trip of 1 s.

**Fix.** The Go client opens a backup connection to the same gateway after 1.25 s and a round trip without progress, by when an overloaded gateway has refused it. If the backup opens first, the client closes the stalled connection and only then repeats its join, as in any reconnection. A browser opens one WebSocket per host at a time, so after 2 s it sends an HTTP request instead, and reconnects if that is answered. Either happens once per join or resume.

**The simulator's share.** Its handshakes differed from real ones. TLS and the upgrade completed after a change of address and at a paused gateway, and a dead gateway refused after three round trips instead of one. All three are corrected. Each handshake is still one segment in each direction.

**Result.** At round trips of 100 to 400 ms and 6 changes per minute, 27 of 6,000 simulated joins are unanswered for 5 s, against 136. On real processes it is 8 of 1,500, against 44. With a stalled first connection, Chromium and Firefox join after 2.2 and 2.5 s, against 6.0 and 6.2 s.

**Second fix.** Above a round trip of 375 ms, the stalled connection's timeout closed the backup during its handshakes, and the client began a third connection. That timeout now waits for the backup. On a long path, the backup also opens as late as still permits an answer within 5 s, provided that the next message is overdue by then.

| Late joins of 6,000 at 400 to 600 ms and 6 changes per minute (simulation) | Seeds 1 to 10 | Seeds 11 to 20, not used before |
|---|---|---|
| Before | 817 | 867 |
| Only the earlier backup | 662 | |
| Only the timeout | 340 | |
| Both | 184 | 231 |

I first built only the earlier backup, which passed the expected failure. The simulator showed that it had missed the larger cause.

**Still open.** A change just before the answer ends every connection that the client has, and a new one needs four round trips. No client can therefore meet 5 s above 625 ms, or with enough changes. The Go client meets it for one change up to about 600 ms. A browser now also shortens its wait after the HTTP response if that lets a replacement finish in time. By calculation, it meets 5 s up to 410 ms for a change during the handshakes, and up to 290 ms for a later one. It hides the handshakes, so the page knows neither the round trip nor the progress, and it opens no second WebSocket to a host until the first has opened.

**Cost.** The Go client leaves a hanging gateway later by two round trips less 0.75 s, if that is positive. At most one more handshake per join or resume. In three runs with a throttled gateway, no join was unanswered before or after. The p99 of the join time was 3.6, 3.8 and 6.7 s, against 3.7, 3.9 and 4.1 s.

**Failed attempt.** A `firstMessageTimeout` of 1 s passes the two cases of a join, and 250 ms passes all three. Both close connections that TCP is still repairing, and fail `TestJoinWithOneSecondRoundTripAndLostSegments` and `TestConnectionOutlastsRetransmissionsOfJoinAndAnswer`.

**Test.** `client/backup_connection_test.go`, `stalled_handshake.test.js`, `connection.test.js`, and `TestAddressChangeDuringHandshakesDoesNotDelayJoin`, whose case of 650 ms is expected to fail.

| Case | Answer before | After |
|---|---|---|
| One change during a join, 400 ms round trip | 5.6 s | 4.1 s |
| Two changes during a join, 100 ms round trip | 5.5 s | 2.9 s |
| One change during a resume after an outage, 40 ms round trip | 8.3 s | 2.4 s |
