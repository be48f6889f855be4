# `webhook export` listed erased events after a failover

**Found by** the model tester `verify-history`, as a lead.

**How it showed.** For up to a second after the refill had repeated an erasure, the lists of undelivered and rejected events had the erased participant.

**Cause.** The insertion of an erasure leaves the webhook's tables to a background task. Only the sender waited for that.

**Fix.** Both lists, and the backlog's count, first complete the pending erasures.

**Cost.** One query for each of those calls.

**Test.** `TestWebhookListsOmitEventsOfRefilledErasure`.
