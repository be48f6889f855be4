# evicted-join-is-applied

**Found by** the model tester `t-record`.

**How it showed.** A member's resume took the last connection slot from a newcomer whose join was being committed. The newcomer got `overloaded`, but was in the roster.

**Cause.** A regression of the connection slots: every eviction had the same error.

**Fix.** A connection that has passed on a join gets `outcome_unknown`.

**Test.** `TestEvictionDuringJoinHasUnknownOutcome`.
