# revocations-stop-other-schools

**Found by** the model tester `verify-control`, before a release.

**How it showed.** One school revoked meeting tokens from 64 connections. From about 30,000 revocations on, 13 to 22% of another school's API requests got 503.

**Cause.** Each gateway copied its whole set for each new revocation, and fell behind. That had only cost processor time, until [a copy older than 3 s stopped the API](stale-gateway-accepts-revoked-token.md).

**Fix.** The set grows in place, under a lock. In the same run, 150,000 revocations failed no other request, and an otherwise idle gateway used 4.5 instead of 60 s of processor time.

**Cost.** A check takes a read lock.

Their number now has [a quota](revocations-are-unbounded.md).

**Test.** `TestCostOfOneRevocationIsIndependentOfStoredCount`.
