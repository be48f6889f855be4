# The webhook got erased events after a failover

**Found by** the model tester `verify-history`.

**How it showed.** A student was erased while the receiver was down. After a failover to a standby that lacked the erasure, the receiver got the student's join and leave, in 3 of 3 runs.

**Cause.** The sender read the standby's queue before the refill had repeated the erasure.

**Fix.** On each PostgreSQL server that is new to it, the sender first waits for the global outbox, and completes the pending erasures.

**Cost.** One more query for each step. After a restart or failover of PostgreSQL, and in a gateway's first term, deliveries wait until that outbox has caught up.

**Test.** `TestSenderAppliesErasuresAfterServerChange`.
