# leader-resigns-after-partition

**Found by** the model tester `tester-failover`.

**How it showed.** A healthy leader resigned just after a partition of 8 s had ended.

**Cause.** A forwarder's poll returned before the zone controllers' streams, which looked like a leader that reaches only forwarders.

**Fix.** The polls must have lasted for 5 s.

**Cost.** If only the polls return after a partition, the leader resigns 5 s later.

**Test.** `TestLeaderDoesNotResignWhileItsConnectionsRecover`.
