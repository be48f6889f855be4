# download-start-late-downshift

**Found by** a model tester with scenarios for the simulator.

**How it showed.** Up to 1 downshift in 4 was late when a download started on a narrow link with a queue of 250 ms.

**Cause.** Pacing at half of the capacity held pictures at the forwarder for 250 ms, on top of the download's queue. Downloads that started together also passed for a shared bottleneck, and the provider group suspended base layers.

**Fix.** In a queue of over 120 ms, a backlog leaves at 75% of the capacity. A group takes no base layer from a viewer who already yields to a download. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. 86 and 0, of 514 downshifts.

**Still open.** With a queue of 300 ms, a round trip of 100 ms and jitter, 34 of 120 are late, against 94 before.

**Failed attempts.** Faster pacing in every queue lowered the smooth share of `busy-households.yaml` from 99.4% to 98.5%.

**Cost.** `busy-households.yaml --scale 0.5` had 2 violations in 20 seeds, against 4. The download's throughput was not measured.

**Test.** `TestPacingExceedsShareInLongQueueOfDownload`. The group's rule has no test of its own. `TestLayersFitDifficultLinksInTime/download-start` is expected to fail.
