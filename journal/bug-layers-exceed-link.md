# layers-exceed-link

**Found by** a model tester, in `school-hour.yaml --scale 9` on real processes.

**How it showed.** An estimate that was 2% too high kept layers that did not fit, for 9.5 s.

**Cause.** That run was not repeated. The simulator shows two causes of the same symptom. Beside a download, base layers were kept up to 100% of the estimate, and no queue of their own corrects it. Under heavy jitter the estimate's error exceeds an excess of 2%, whose queue grows by only 20 ms per second.

**Fix.** Beside a download, base layers have the usual margin of 4%.

**Still open.** With 30 ms of jitter, 12 of 120 drops to just below the layers took over 2 s. No fix was tried: the same error already suspends tiles that fit.

**Cost.** None measured in 20 seeds of `busy-households.yaml --scale 0.5`.

**Test.** `TestBaseLayersBesideDownloadTolerateEstimateError`. `TestLayersFitDifficultLinksInTime/small-excess-with-jitter` is expected to fail.
