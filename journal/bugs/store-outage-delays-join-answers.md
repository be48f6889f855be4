# store-outage-delays-join-answers

**Found by** the model tester `core-8`. It is a regression of the fix of [stale-owner-admits-banned-student](stale-owner-admits-banned-student.md).

**How it showed.** While a shard had no quorum, a retried join was refused after 3.7 s at the median, against the documented 2.5 s. Clients give a connection up after 4 s.

**Cause.** A held join waited for the read in flight and then for its own, 2 s each. Only a connection's first join had a deadline. The other requests had no margin either: their timeout of 2 s is checked every 500 ms, and answers took up to 2.49 s.

**Fix.** A held join has the roster's request timeout, which is now 1.9 s.

**Cost.** A request that the store delays gets its retryable error 0.1 s earlier.

**Test.** `TestRequestsAreRefusedInTimeDuringStoreOutage`.
