# downloads-hold-base-layer

**Found by** the model tester `t3-media`, as a regression of the fix of few-viewers-stay-frozen (473584a).

**How it showed.** Four viewers of one provider started downloads together on separate links of 4 Mbps. Their enhancement ratio was 0.34 to 0.66 in five runs of real processes, against 0.96 to 0.98 before. With separate providers it is 0.96.

**Cause,** by reading. Their equal delays pass for one queue. `canMediaFillQueue` then compares their demand with the capacity, not what they send, and keeps postponing the recognition of a download.

**Fix.** Not attempted. One idea: a queue that stands although the allocated rates fit is a download's. 473584a stays, because the freezes that it removes, 6 to 8% of the time, break the promise of base layers.

**Test.** The case `simultaneous-downloads-on-narrow-links` of `TestViewersKeepLayersAtDelayOfTheirOwnLinks`, expected to fail.
