# downloads-hold-base-layer

**Found by** the model tester `t3-media`, as a regression of the fix of few-viewers-stay-frozen (473584a).

**How it showed.** Four viewers of one provider started downloads together on separate links of 4 Mbps. Their enhancement ratio was 0.34 to 0.66 in five runs of real processes, against 0.96 to 0.98 before. With separate providers it is 0.96.

**Cause,** traced in the simulator. Their equal delays pass for one queue. `canMediaFillQueue` then compares their demand with the capacity, not what they send, and keeps postponing the recognition of a download.

**Still open.** Every attempt restores the layers and adds freezes, which are worse. 473584a stays, because the freezes that it removes, 6 to 8% of the time, break the promise of base layers.

**Failed attempts.** Each lets `drainTimeout` run while the queue does not overflow and the members' allocated rates are below a share of the capacity. Means of 20 unused seeds from 7000, in the simulator:

| Share | Enhancement ratio | Frozen time | Frozen time with downloads behind a shared link |
|---|---|---|---|
| Unchanged code | 0.45 | 1.4% | 6.3% |
| 50% | 0.91 | 2.4% | 7.2% |
| 50%, unless a third of the bytes are lost | 0.92 | 2.1% | 6.7% |
| 50% of the lowest capacity, with the highest member count | 0.90 | 2.4% | 7.1% |
| 70% | 0.94 | 2.2% | 7.1% |

At 70%, five viewers at a shared queue of 500 ms without downloads also freeze again: 1.3% on 24 seeds and 15% on the worst, against 0. The other shares were not run there. Viewers of separate providers keep 0.97 and are frozen for 1.7%.

**Test.** The case `simultaneous-downloads-on-narrow-links` of `TestViewersKeepLayersAtDelayOfTheirOwnLinks`, expected to fail.

**State at 3360fe69.** Viewers of one provider who start downloads together on similar links of up to 4 Mbps lose a third to two thirds of their enhancement layers, on real processes. Simulated on 24 seeds from 8840001, `TestViewersKeepLayersAtDelayOfTheirOwnLinks` has 14% of the enhancement layers.
