# expected-size-collapses

**Found by** a model, because the balance of `TestDistributeJoinsWithStaleReports` changed with the store's timing.

**How it shows.** On seed 1 with reports 10 s late, the fullest forwarder ends at 1.12, 1.14 and 1.16 times the mean with `--control-factor` 0.5, 1 and 2. Repeated runs on an oversubscribed machine give equal metrics.

**Cause.** `growthHistory.recordSize` learns only from meetings that have not grown for 16 s. In a storm, the first such meetings are classes with one or two members so far. They outweigh the prior, which counts as one meeting: the expected size falls from 25 to 1.6 between 16 and 18 s. A new class then reserves almost nothing, so a few forwarders take most of the late classes. With factor 2, the highest meeting count rises from 78 to 91 within 4 s, at a median of 74. Small differences in load, and so in timing, select those forwarders.

With `recordSize` disabled, the highest count is 79, and that run ends at 1.07 in place of 1.16.

**Status.** Open. A fix must count growing meetings as censored samples, as a Kaplan-Meier estimate does, and still learn the size of tutoring sessions.
