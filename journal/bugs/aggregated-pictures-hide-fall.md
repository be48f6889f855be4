# aggregated-pictures-hide-fall

**Found by** the model tester `verify-captions`, with Chromium on real processes. e29937d4 has it too, and 7f089327 has made it about three times as frequent for a viewer without audio.

**How it shows.** A viewer gets four base layers of 150 kbps, with about 6 pictures per second each. Its `tbf`, with a burst of 4,000 bytes and a queue of 200 ms, falls from 5,000 to 450 kbps. In about a third of the falls the link stays overloaded for seconds, often beyond the 6 s that were observed, and drops 40 to 170 packets. One overload lasted for 28 s, through a second fall.

| Build | Falls with at least 40 lost packets |
|---|---|
| e29937d4 | 5 of 48 |
| With 53192279, 7f089327 and cb2c05c6 | 16 of 48 |
| The same without 53192279 | 5 of 23 |
| The same without 7f089327 | 1 of 23 |
| With all three and a burst of 1,600 bytes, so that `tbf` segments each GSO packet | 0 of 13 |

The falls of one run share a transport, so they are not independent. 7f089327 stays, because it prevents suspended tiles on ordinary links. Its part was not traced: probably the speech reserve had suspended tiles at the first low estimate.

**Cause**, traced in a model of that link. Every picture fits the bucket and [arrives at once](token-bucket-oscillates.md#chromium-measured-again), so the capacity estimate is at its maximum before the fall. At that rate `extendAggregate` rejects each packet, because its serialization is shorter than a burst's gap and than the jitter. The own queue then passes for a download's, and half of the maximum limits nothing.

**Attempt, not kept.** `extendAggregate` had no least serialization, and compared the whole unused gap with the jitter. Late downshifts in the model fell from 21 to 1 of 21 rates, `TestNarrowTokenBucketThatAggregatesBurstsKeepsBaseLayer` had no layer change, and the simulator's 11 tests of downloads, token buckets and difficult links passed. But Chromium still had one such fall in 12, and another that took 4 s. By reading, the rule also takes a download's queue on a link that aggregates, such as Wi-Fi, for the own one. That case, the other simulator tests and the browser tests were not run.

**Test.** `TestSmallPicturesFollowTheFallOfATokenBucketThatAggregatesThem`, an expected failure.
