# expected-size-collapses

**Found by** a model, because the balance of `TestDistributeJoinsWithStaleReports` changed with the store's timing.

**How it shows.** On seed 1 with reports 10 s late, the fullest forwarder ends at 1.12, 1.14 and 1.16 times the mean with `--control-factor` 0.5, 1 and 2. Repeated runs on an oversubscribed machine give equal metrics.

**Cause.** `growthHistory.recordSize` learns only from meetings that have not grown for 16 s. In a storm, the first such meetings are classes with one or two members so far. They outweigh the prior, which counts as one meeting: the expected size falls from 25 to 1.6 between 16 and 18 s. A new class then reserves almost nothing, so a few forwarders take most of the late classes. With factor 2, the highest meeting count rises from 78 to 91 within 4 s, at a median of 74. Small differences in load, and so in timing, select those forwarders.

With `recordSize` disabled, the highest count is 79, and that run ends at 1.07 in place of 1.16.

**Fix.** A meeting that still grows after 16 s is a censored sample: it counts at its predicted size until its final size replaces that. In the school hour the expected size is then 23 instead of 2 to 3 at 18 s.

**Failed attempts.** Using that size for refusals too raised the predicted load by 3 to 5% of the capacity, because a tutoring session looks like a class until 16 s after its last join. `school-hour.yaml --scale 5.9` in flow mode then refused sessions on 5 of seeds 1 to 12, instead of 1. Bounding a young meeting's slow growth by its own join rate left 4, and broke `TestSlowlyFillingClassesKeepCapacityForTheirLastMembers`. So the censored samples determine only the reserved load, which ranks forwarders: 0 of 12.

**Test.** `TestFirstCompletedMeetingsOfAStormDoNotShrinkReservations`.
