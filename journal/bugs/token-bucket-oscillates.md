# token-bucket-oscillates

**Found by** a model, in the traces of [the rate limit test](rate-limit-test-within-hysteresis.md). `334e8e1` has it too.

**How it showed.** Behind `tbf` with 750 or 850 kbps, a burst of 6,000 bytes and a queue of 200 ms, Chromium alternated between 720p and 180p, for up to 25 s.

**Cause.** A small bucket that runs empty and refills looks like a varying path, because samples that include tokens have different rates. On a varying path a rebound set no ceiling. So the viewer got 720p at once, which emptied the bucket and renewed that state.

**Fix.** A rebound sets a ceiling on a varying path too, if its overload had the rate of the previous one. In 8 simulator seeds of such links, the frozen share of the main tile fell from 1.3% to 0.65% at a round trip of 4 ms, and from 1.2% to 0.34% at 30 ms. The worst viewer's reversals per minute fell from 17 to 10, and from 16 to 7.

**Still open.** In 8 steps of 15 s at 820 kbps, Chromium still returned to 720p in 3, and fell from 360p to 180p in 3 others. In the traces, the own queue is often taken for other traffic's, which sets no ceiling. The probable cause is that `tbf` delivers a GSO burst at once, so that bursts do not measure its rate. A model of such a link also changes layers.

**Failed attempts.** Ignoring the falls during a ceiling's trial changed nothing. Two further rules were compared on that model, at 23 rates from 650 to 1,200 kbps for 60 s each. The model does not reproduce Chromium's returns to 720p.

| Rule | Layer changes | Rates with changes | Own queue taken for other traffic's |
|---|---|---|---|
| Unchanged | 78 | 7 | 10% |
| Bursts without spacing indicate the own queue | 339 | 14 | 17% |
| A packet that arrives with its predecessor is no part of a burst | 277 | 14 | 0%, but an estimate below 500 kbps on a link of 800 |

**Cost.** On varying traces, 8 seeds each, the frozen share went from 0.60% to 0.70% at a mean of 1,000 kbps, and from 0.25% to 0.23% at 1,800 kbps.

**Test.** `TestSmallTokenBucketGetsACeilingDespiteApparentVariation`. `TestTokenBucketThatAggregatesBurstsKeepsItsLayer` passes since the [deletion of rules](../rule-ablation.md). Which change fixed the model is not known, and Chromium was not measured again.

**State at 3360fe69.** Behind a small token bucket that delivers whole bursts, such as Linux's `tbf`, a viewer can alternate between layers. A model of that link no longer does; browsers were not measured again.

## Chromium, measured again

It had not gone. In 12 steps of 15 s from 10 Mbps to 750, 820 or 850 kbps, Chromium returned to 720p in 9, and 33 times in all.

**Cause.** A trace of the packets confirmed the guess: `tbf` queues a GSO packet whole. Its segments arrive together, after a gap that covers the serialization of all of them. The estimator took that for a fast link behind other traffic's queue, which lifts the capacity bound. The model lacked keyframes and pacing. The simulator showed the bug once a temporary patch merged the arrival times of such bursts in the feedback.

**Fix.**

- Queued packets that arrive together count as one, if the gap before them fits their size at the capacity bound. One of them must first have shown a wait that jitter cannot explain.
- The own queue ends a trial of the bound also above a delay that passed for other traffic's, and it renews the suspicion of a token bucket whichever padding has caused it.

| Measurement | Before | After |
|---|---|---|
| Chromium, 12 steps: steps with a return to 720p, and returns | 9, 33 | 0, 0 |
| Patched simulator, 720 to 880 kbps, 12 seeds: main tile frozen, s per hour | 355 | 2 |
| The same: reversals per minute at p95 | 47 | 3.9 |
| The model, 23 rates from 650 to 1,200 kbps for 60 s each: layer changes | 19 | 1 |

| Failed attempt | Result |
|---|---|
| `gso_max_segs 1` on the device, as a control | No control: the kernel segments after the queue |
| No varying state beside other traffic, or at a long own queue | 283 to 357 s frozen per hour |
| The first rule without the second | 78 layer changes in the model |
| The first rule without its test for jitter | Beside a download's start with 12 ms of jitter, thumbnails froze 1.4% longer. It also changed runs on shared links, where two tests then failed on their fixed seeds |
| That test for every gap instead of once | Aggregates inflate the measured jitter: 37 to 145 s frozen per hour |

Two builds between those, without the last parts of the first rule, had returns in 2 of 12 steps each.

**Still open.** The first overload can pass for other traffic's, and the backoff's trial then grants a layer that does not fit. In 1 of 16 simulated runs without aggregation, four viewers with separate buckets formed a provider group, whose share lifted their bounds, and alternated 30 to 50 times in 30 s.

**Test.** `TestTokenBucketThatAggregatesBurstsKeepsItsLayer` now has 22 rates. `TestNarrowTokenBucketThatAggregatesBurstsKeepsBaseLayer` is expected to fail.
