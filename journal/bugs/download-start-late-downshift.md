# download-start-late-downshift

**Found by** a model tester with scenarios for the simulator.

**How it showed.** Up to 1 downshift in 4 was late when a download started on a narrow link with a queue of 250 ms.

**Cause.** Pacing at half of the capacity held pictures at the forwarder for 250 ms, on top of the download's queue. Downloads that started together also passed for a shared bottleneck, and the provider group suspended base layers.

**Fix.** In a queue of over 120 ms, a backlog leaves at 75% of the capacity. A group takes no base layer from a viewer who already yields to a download. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. 86 and 0, of 514 downshifts.

**Second cause.** The download's growth counted only after 500 ms. Its queue overflows until about 1.4 s, and a repair through it comes too late. Short bursts let the share wander by 15% or more, which also ended the contention.

**Second fix.** Growth counts after 200 ms, the share follows a mean, and tiles request keyframes while the queue overflows. A provider group that does not drain the queue lets no contention expire. In 32 unused seeds of the test's case, late downshifts fell from 314 to 42 of 960. The tester's scenario has 1 of 514, against 0.

**Still open.** Most of the rest take under 2.1 s. In traced ones the queue overflowed for longer.

**Cost of the second fix.** In the test's case, main tiles are frozen for 0.9% of the time instead of 0.3%, and thumbnails for 0.3% instead of 0.4%. Copies, smaller bursts and sending no repairs were tried, and did worse than the keyframes.

**Failed attempts.** Faster pacing in every queue lowered the smooth share of `busy-households.yaml` from 99.4% to 98.5%.

**Cost.** `busy-households.yaml --scale 0.5` had 2 violations in 20 seeds, against 4. The download's throughput was not measured.

**Test.** `TestPacingExceedsShareInLongQueueOfDownload`. The group's rule: `TestBaseShareExemptsOnlyViewersThatYieldToADownload`. `TestLayersFitDifficultLinksInTime/download-start` is expected to fail. `TestViolationsOnDifficultLinksAreRare/download-start` fails without the second fix.

**State at 3360fe69.** When a download starts on a link of 1 Mbps with a 300 ms queue, its overflow loses packets beyond timely repair. In `halved-narrow-links.yaml` 1 downshift in 60 is late, so nearly every run fails. Simulated on 24 seeds from 8840001, `TestLayersFitDifficultLinksInTime` has 15 of 720 downshifts.

**Third fix.** Downshifts of 5.5 s came from a provider group. It compared the total of one loop's few members with a viewer's own link, found that link able to carry it, and ended the viewer's exemption. The total now covers all loops. Figures are simulated, on 100 paired unused seeds from 760001, against 4cab3940. Late downshifts fell from 207 to 145 of 3,000. `TestViolationsOnDifficultLinksAreRare/download-start` failed without it, after the change to newcomers' keyframes had redrawn its sample.
