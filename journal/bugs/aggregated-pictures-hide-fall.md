# aggregated-pictures-hide-fall

**Found by** the model tester `verify-captions`, with Chromium on real processes. e29937d4 has it too.

**How it shows.** A viewer gets four base layers of 150 kbps, with about 6 pictures per second each. Its `tbf`, with a burst of 4,000 bytes and a queue of 200 ms, falls from 5,000 to 450 kbps. In about a third of the falls the link is still overloaded after 6 s, and has dropped 70 to 140 packets. One overload lasted for 28 s, through a second fall.

| Build and burst | Falls with over 60 lost packets |
|---|---|
| 4,000 bytes | 5 of 12 |
| e29937d4, 4,000 bytes | 4 of 12 |
| 1,600 bytes, so that `tbf` segments each GSO packet | 0 of 13 |

**Cause**, traced in a model of that link. Every picture fits the bucket and [arrives at once](token-bucket-oscillates.md#chromium-measured-again), so the capacity estimate is at its maximum before the fall. At that rate `extendAggregate` rejects each packet, because its serialization is shorter than a burst's gap and than the jitter. The own queue then passes for a download's, and half of the maximum limits nothing.

**Attempt, not kept.** `extendAggregate` had no least serialization, and compared the whole unused gap with the jitter. Late downshifts in the model fell from 21 to 1 of 21 rates, `TestNarrowTokenBucketThatAggregatesBurstsKeepsBaseLayer` had no layer change, and the simulator's 11 tests of downloads, token buckets and difficult links passed. But Chromium still had one such fall in 12, and another that took 4 s. By reading, the rule also takes a download's queue on a link that aggregates, such as Wi-Fi, for the own one. That case, the other simulator tests and the browser tests were not run.

**Test.** `TestSmallPicturesFollowTheFallOfATokenBucketThatAggregatesThem`, an expected failure.
