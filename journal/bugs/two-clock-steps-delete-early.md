# Two forward steps of a clock delete data early

**Found by** the model that wrote an [attempt at the downtime's delay](downtime-delays-expiry.md), which caused it. The model tester `verify-history` showed it on real processes. Fixed.

**How it showed.** All global controllers started 5 days ahead, and then 10 days ahead. They deleted a lesson that was scheduled in 2 days. The build before that attempt kept it. The history and recordings expire by the same time.

**Cause.** A start counted the shorter of the stored lag and the interval since then at once, if that was at most 17 days. Two increasing offsets give the same values as two downtimes, so no rule on one host can tell them apart.

**Fix.** That attempt is undone: no downtime counts at once.

**Cost.** A cluster that is off every night again keeps data beyond its retention until `history confirm-time`.

**Test.** `TestOneClockOffsetAtAnyStartsAdvancesReportsOnlyByTheUptime` and `TestTwoForwardStepsAdvanceReportsOnlyByTheUptime`, which was an expected failure before.
