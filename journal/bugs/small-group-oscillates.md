# small-group-oscillates

**Found by** the model that fixed `shared-link-freezes`.

**How it showed.** `provider-collapse.yaml` at scales 0.01 and 0.03, with about 100 and 300 viewers, misses its criteria for utilization, variation and reversals. At scale 0.1 it meets them.

**Cause.** Probably that the dither and the keyframes of a few meetings do not average out. Not traced further.

**Fix.** **Open after an attempt.** At scale 0.01, a dither of width 0.5 within a meeting, instead of 0.1, raised the utilization from 0.57 to 0.74 and lowered the reversals' p95 from 10 to 6 per minute. It was kept. A width of 1 gave 0.76 and 8.

Three classes of 30 have 10 reversals a minute at p95, as the mean of 12 seeds. In one of them, three viewers get under 80% of their enhancement layers.

**Test.** `TestSmallProviderGroupKeepsItsLayers`, expected to fail.

**State at 3360fe69.** If only a few classes overload a provider's link, their layers reverse often. Simulated on 24 seeds from 8840001, `TestSmallProviderGroupKeepsItsLayers` has 4.7 reversals a minute at p95.
