# layers-exceed-link

**Found by** a model tester, in `school-hour.yaml --scale 9` on real processes.

**How it showed.** An estimate that was 2% too high kept layers that did not fit, for 9.5 s.

**Cause.** That run was not repeated. The simulator shows two causes of the same symptom. Beside a download, base layers were kept up to 100% of the estimate, and no queue of their own corrects it. Under heavy jitter the estimate's error exceeds an excess of 2%, whose queue grows by only 20 ms per second.

**Fix.** Beside a download, base layers have the usual margin of 4%.

**Second cause.** Under jitter a standing delay was rarely proven to be the own queue, and then only one report's delivery rate was used. Short, noisy bursts kept the estimate 10 to 30% too high.

**Second fix.** Samples are weighted by their length. An unexplained delay gets a probe, and after 200 ms its likelier cause. The delivery rate of the whole busy period replaces the samples that it refutes. In 32 unused seeds of the test's case, late downshifts fell from 99 to 0 of 960.

**Still open.** Other seeds have about 1 in 1,000. In three of four traced ones the own queue passed for a download. `random-links.yaml` is unchanged at 9 of 52,289; those were not traced.

**Failed attempts.** A likelihood test for the time of the fall added nothing to the fix. Neither did a limit at the estimate's lower bound. The weights at first let a publisher's keyframes outgrow its uplink (`TestProvenRateStaysBelowCapacityUnderJitter`), and the probes made a provider group's throughput vary, so a limited group gets none.

**Cost.** None measured in 20 seeds of `busy-households.yaml --scale 0.5`.

**Test.** `TestBaseLayersBesideDownloadTolerateEstimateError`. `TestLayersFitDifficultLinksInTime/small-excess-with-jitter` is expected to fail. `TestViolationsOnDifficultLinksAreRare/jitter-excess` fails without the second fix. It allows 6 violations in 8 seeds where about none occur, so it detects only a large regression.

**State at 3360fe69.** With 10 to 30 ms of jitter, a downshift can be late: the layers exceed the link by up to 2%, the own queue passes for a download's, or loss comes in bursts. Simulated on 24 seeds from 8840001, `TestLayersFitDifficultLinksInTime` has 6 of 720 downshifts.
