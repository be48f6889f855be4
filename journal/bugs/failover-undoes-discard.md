# A database failover undid `webhook discard`

**Found by** the model tester `operator-9`.

**How it showed.** PostgreSQL failed over to a standby from before an event was set aside. The discarded event was rejected again, and later delivered.

**Cause.** The refilled command deleted only from the rejected events, while the event was still in the backlog, and then counted as complete.

**Fix.** A discard also deletes its event from the backlog. If it finds none, the later insertion of that event applies it, because a refill has no order across outboxes. The sender completes the pending discards before its first request from another server. The command checks that the event is rejected before it writes its record, which would otherwise delete an event of the backlog.

**Cost.** Each insertion scans `history_commands`, which has one row per command, without a further round trip. It was not measured alone.

**Test.** `TestRefilledDiscardAppliesInAnyOrderWithItsEvent`, `TestSenderAppliesDiscardsBeforeItsFirstRequestToAServer`, `TestDiscardOfEventThatIsNotRejectedKeepsItInTheBacklog`.
