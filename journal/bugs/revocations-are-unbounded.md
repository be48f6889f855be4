# revocations-are-unbounded

**Found by** the model tester `verify-control`.

**How it showed.** One school stored 150,000 revocations of invented IDs. Each is permanent, and in every gateway's memory.

**Cause.** No quota.

**Fix.** A revocation's value names the caller's prefix and API token, and each gateway counts them in its copy. A school has 100,000. A leaked token can still be locked out at that limit: the operator and the scope `fleet` have no quota, and a revoked API token's revocations no longer count, so its holder cannot use up the school's for ever.

**Rejected.** An expiry with the token: a bare ID has none, and a session outlives its token. A count of the store's keys by prefix: `school-1` would pay for `school-12`, and etcd commits nothing while it counts.

**Cost.** Requests in flight can exceed the quota. Revocations from before the upgrade, and those that a restore takes from the audit logs, do not count.

**Test.** `TestQuotaOfRevocationsLimitsOnlyItsSchool`.
