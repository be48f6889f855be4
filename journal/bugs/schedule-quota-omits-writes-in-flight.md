# schedule-quota-omits-writes-in-flight

**Found by** a model, by reading.

**How it showed.** In a unit test, concurrent requests stored 125,001 schedules under a quota of 125,000.

**Cause.** The check counted only committed schedules.

**Fix.** Additions in flight count toward the quota and the total.

**Test.** `TestScheduleLimitsCountWritesInFlight`.
