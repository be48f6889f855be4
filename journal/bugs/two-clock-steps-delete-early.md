# Two forward steps of a clock delete data early

**Found by** the model that wrote the [second fix of the downtime's delay](downtime-delays-expiry.md), which causes it. The model tester `verify-history` showed it on real processes. Open.

**How it shows.** All global controllers started 5 days ahead, and then 10 days ahead. They deleted a lesson that was scheduled in 2 days. The build before that fix kept it. The history and recordings expire by the same time.

**Cause.** A start counts the shorter of the stored lag and the interval since then at once, if that is at most 17 days. Two increasing offsets give the same values as two downtimes, so no rule on one host can tell them apart.

**What is safe.** A start continues from at most the wall time of the earlier run, and adds at most the interval between the two wall times. So it is early only if the clock was fast in the earlier run, and is further ahead now. On real processes, the lesson stayed with one offset at several starts, with its correction in between, and with one step after a downtime.

**Tried.** Counting no downtime at once, as the earlier build did. A cluster that is off every night then keeps personal data ever longer beyond its retention, without any fault. The limit of 17 days bounds the loss, which needs two different faults of the clocks of two controllers.

**Test.** `TestOneClockOffsetAtAnyStartsAdvancesReportsOnlyByTheUptime`. `TestTwoForwardStepsAdvanceReportsOnlyByTheUptime` is an expected failure.
