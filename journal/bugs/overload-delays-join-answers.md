# overload-delays-join-answers

**Partly fixed.** Found by a model developer who traced the [school hours above the capacity](overload-freezes.md#school-hours-on-real-processes).

**How it showed.** At twice the capacity, 2 to 4 of about 35,000 join attempts had no answer within 5 s (check 8). A few newcomers got their first tiles 2.2 to 2.7 s after their admission (check 9).

| Cause | Fix | Test |
|---|---|---|
| The client's address changed during the handshakes. The gateway refused the backup connection for overload, and the Go client ignored that. A join also had only one backup, which an earlier slow attempt could use up | That refusal answers the join, and each refusal permits another backup | `TestRefusedBackupConnectionAnswersEachStalledJoin` |
| The read of the schedule and the admission each had their own timeout, together 4 s | A join that still waits for a forwarder after 2.5 to 3 s gets `unavailable` | `TestSlowReadAndSlowAdmissionTogetherEndBeforeTheClientsTimeout` |
| A client repeats a slow join. The owner parsed the repetition again, behind all other joins, and the subscription waited behind it. This is inferred from the times: the subscription took as long as the join had | The owner keeps the parsed join until the member's next message | `TestRepetitionOfAnAcknowledgedJoinIsNotParsedAgain` |

**Not done.** Refused handshakes still double the client's timeout for a first message. The traces that both clients share require that.

**Still open.** If the address changes after the gateway's first message, the client waits for 4 s, and an overloaded gateway needs over 1 s to refuse the next connection. `TestJoinThatLosesItsConnectionIsRefusedInTimeByOverloadedGateway` is an expected failure.
