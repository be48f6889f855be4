# A database failover undid `prune` and `webhook replay`

**Found by** the model tester `operator-7`, by reading. A test then reproduced it.

**How it showed.** The database returned to a copy from before the command. Pruned records were back, a replay delivered nothing, and a discarded event was retried, while the audit log listed all three commands.

**Cause.** The outbox had only their audit records. The effect was a separate transaction of the command.

**Fix.** The table `history_commands` has a row for each `prune`, `replay`, `resend` and `discard`, which is committed with its effect. Inserting the audit record adds a pending row if there is none, and the ingester applies pending rows. The command and the ingester run the same step under one lock, so each applies once, and the row keeps the count.

**Rejected.** Applying a replay within the insertion: its search can read the whole queue, and one that outlasts the timeout would block every later event.

**Cost.** SQL migration 008, one query per second, and one per read of the webhook's queue. A refilled prune starts within a second and deletes in the background, as the retention does. A command that fails after its audit record now still applies.

**Test.** `TestFailoverUndoesNoPruneReplayOrDiscard`, `TestInsertedCommandIsAppliedOnceAndKeepsItsCount`.
