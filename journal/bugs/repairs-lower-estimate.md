# repairs-lower-estimate

**Partly fixed.** Found by a model that traced the school hour's late downshifts.

**How it showed.** About 0.5 s after a link had fallen and its queue had overflowed, the estimate dropped by a further 12% for one report. That suspended a thumbnail which fitted, and set the capacity bound 10% too low. The bound rises by 1% per second, so the downshift completed after 2.3 s on a link of 482 kbps and 4.5 s on one of 1,079 kbps. Those are [two of six real runs](overload-freezes.md#school-hours-with-more-narrow-links). The simulator had 2 late downshifts in 68,000 on such links, and one showed the same pattern.

**Cause.** Feedback reports neither RTCP nor the copy of an audio packet, so their bytes count as part of the next packet. That applied only within a burst or above a queue of 25 ms, but the gaps between bursts are capacity samples in an own queue of any length. In the simulated trace, a repair of 757 bytes was left out at a queue of 14 ms. The real traces have no single packets, but their samples lack about 700 and 1,100 bytes. Uncounted bytes can also pass for a download.

**Fix.** A repair always counts, and RTCP also in an own queue.

Simulated, on 100 paired unused seeds with 54 links each that fall to 470 to 490 kbps. A false fall is a sample below 435 kbps within 0.6 s of an overflow, at a low jitter.

| Counted | False falls |
|---|---|
| As before | 98 |
| Every repair | 74 |
| **Also RTCP in an own queue** | 26 |

Late downshifts are too rare there to compare: 1 in 20,500 before.

**Cost.** None was measured. With all three changes to the estimator and the groups, 100 paired seeds of the household link had 122 instead of 121 late downshifts, and the keyframe at 650 kbps failed 12 instead of 11.

**Still open.** A bound that is 10% too low recovers only by its drift, also after a real rise of that size. In the controller's closed loop, the next layer takes 7 to 11 s on three of three links, with any queue from 50 to 400 ms. A trial ends at a queue of 10 ms, and between trials the supposed token bucket refills, up to 64 kB. An excess of 10% never delivers that much.

| Failed attempt | Time to the next layer, at a queue of 100 ms |
|---|---|
| A trial continues up to a queue of 60 ms | Unchanged |
| A trial's queue empties the supposed bucket | 0.9 s on one link, and unchanged on two |
| Both | 0.9 to 1.1 s. But behind a bucket that aggregates bursts, as Linux's `tbf` does, the layer oscillates again: `TestTokenBucketThatAggregatesBurstsKeepsItsLayer` fails |

**Test.** `TestUnreportedPacketsInAShortQueueDoNotLowerTheEstimate`. The open part: `TestLayerFollowsSmallRiseAboveTheBound`.
