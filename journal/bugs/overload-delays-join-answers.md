# overload-delays-join-answers

**Partly fixed.** Found by a model developer who traced the [school hours above the capacity](overload-freezes.md#school-hours-on-real-processes).

**How it showed.** At twice the capacity, 2 to 4 of about 35,000 join attempts had no answer within 5 s (check 8). A few newcomers got their first tiles 2.2 to 2.7 s after their admission (check 9).

| Cause | Fix | Test |
|---|---|---|
| The client's address changed during the handshakes. The gateway refused the backup connection for overload, and the Go client ignored that. A join also had only one backup, which an earlier slow attempt could use up | That refusal answers the join, and each refusal permits another backup | `TestRefusedBackupConnectionAnswersEachStalledJoin` |
| The read of the schedule and the admission each had their own timeout, together 4 s | A join that still waits for a forwarder after 2.5 to 3 s gets `unavailable` | `TestSlowReadAndSlowAdmissionTogetherEndBeforeTheClientsTimeout` |
| A client repeats a slow join. The owner parsed the repetition again, behind all other joins, and the subscription waited behind it. This is inferred from the times: the subscription took as long as the join had | The owner keeps the parsed join until the member's next message | `TestRepetitionOfAnAcknowledgedJoinIsNotParsedAgain` |

**Not done.** Refused handshakes still double the client's timeout for a first message. The traces that both clients share require that.

**A change after the first message.** A congested gateway sends a heartbeat every 3 s, so the client notices the lost connection only at the join's timeout of 4 s. The refusal of the next connection takes over 1 s more.

The Go client now opens its backup connection for such a join too, so that the backup's handshakes end when the gateway's latest answer, after 3.5 s, is overdue. The refusal then arrives after 4.5 s and three round trips, against 5 s and seven. The join's timeout would cause the same handshakes 0.5 s and four round trips later, and any message closes the backup.

**Cost.** One more handshake for a first join that a congested gateway has not answered after about 3.5 s. The client leaves such a gateway up to 0.75 s later. Neither is measured under load.

**Still open** above a round trip of 166 ms, in browsers, and in hosts without `BackupHost`. The gateway may take 3.5 s to answer, and Chromium shows a refused handshake after 2 s, so a browser that waits for the answer cannot meet 5 s. Replacing the connection sooner would add handshakes for every slow join, at the gateway that can least afford them.

**Tests.** `TestCongestedGatewayRefusesBackupOfLostJoinInTime`, `TestLatestAnswerOfCongestedGatewayPrecedesItsBackup` and `TestRefusedJoinOpensNoBackupAtCongestedGateway`. `TestJoinThatLosesItsConnectionIsRefusedInTimeByOverloadedGateway`, whose host has no backup, is an expected failure.
