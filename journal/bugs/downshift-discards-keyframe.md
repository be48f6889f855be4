# downshift-discards-keyframe

**Found by** a model tester with scenarios for the simulator.

**How it showed.** Tiles froze for 0.2 to 0.5 s on constant, lossless links with large keyframes.

**Cause.** A tile paused or skipped by the age of its backlog, although that backlog was the end of a keyframe and already draining. A keyframe's layers were chosen once, from its source's mean size, without the link's queue or the other tiles' keyframes. The short skip was measured in arrival times, so it could skip more than 150 ms.

**Fix.** A backlog that drains in time is kept. The layers are decided again after each layer of the keyframe, with real sizes and delays. The short skip uses RTP timestamps. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. Downshift: 13 and 0. Speaker fallback: 74 and 0. Frequent keyframes: 182 and 6.

A layer that has begun cannot be left out, and over a narrow uplink its size is unknown when the lower one ends. The source's keyframes now also have a measured spread. If a layer of 4 standard deviations would freeze the tile, the cursor waits until the layer is complete or certainly late. With a size variation of 0.5, 40 unused seeds of `oversized-keyframe-from-narrow-uplink` had 14 violations, against 183.

**Still open.** Those 14 are in 7 seeds. Waiting on more links removes nearly all, so the spread is probably underestimated there; they were not traced.

**Failed attempts.** Waiting from 6 deviations and 450 ms left 1 violation, but lowered the smooth sessions of `narrow-uplink.yaml` to 96.0%, and below its criterion in 1 of 8 seeds. The first version also counted the wait for an uplink repair as lateness, so viewers on fast links dropped layers and requested keyframes in a loop. A model tester found that on real processes. The delay now counts from the latest repair.

**Cost.** The enhancement ratio fell by up to 0.007. With all fixes of that commit, `unstable-links.yaml --scale 0.5` had 19 violations in 40 seeds, against 13 before. In 96 further seeds, with the later fixes, it had 39 against 41. `random-links`, `distant-links` and `narrow-uplink` had the same number in 12 seeds.

The wait idles the link, so more keyframes lose a layer. In the case above, the enhancement ratio fell from 0.91 to 0.75, and the smooth sessions from 83% to 60%. In 48 seeds of `narrow-uplink.yaml` they fell from 98.0% to 97.7%, and 6 seeds had violations, against 3. One of them [froze a whole class](queued-keyframe-freezes-class.md), which also happens without the wait. In 172 further seeds on three builds, each run with and without the wait, check 9 had 10 violations against 8, besides one frozen class on each side, and check 10 had 9 on both. So the wait has no measurable effect in that scenario, and stays.

**`narrow-uplink.yaml`.** Four of six traced freezes came from a [stale pacing limit](stale-pacing-limit.md), none from `needsKeyframes`. One was on a nearly full link, and one froze a class behind two keyframes 0.4 s apart.

**Test.** `TestKeyframesDoNotFreezeNarrowLinks/downshift-during-keyframe` and `packetlog/keyframe_layers_test.go`. The case `oversized-keyframe-from-narrow-uplink` is expected to fail, with three times the usual number of seeds. No test bounds its rate, so CI would not notice a rise.

**State at 3360fe69.** A large keyframe from a narrow uplink can freeze a tile for 0.2 to 0.4 s: on a nearly full link, after a link recovers within 2 s of an overflow, or for a whole class if it closely follows another. 1 in 30 runs of `narrow-uplink.yaml` has such a freeze. Simulated on 24 seeds from 8840001, `TestKeyframesDoNotFreezeNarrowLinks` has 8 of 24 runs.

**At 650 kbps.** `large-keyframe-at-650-kbps` has keyframes of 10 pictures with a variation of 0.4, from uplinks of 800 to 1,100 kbps. It fails 6 of 24 seeds on b5090c41, and 20 of 100 now. In two traces, the cursor had the whole layer and projected a delay of 380 ms, but the pictures arrived after over 500 ms. The likely rest is their wait on the uplink, which the forwarder does not see.

Two attempts were not kept. Counting each packet's headers in that projection lowered the violations of `oversized-keyframe-from-narrow-uplink` from 54 to 34 in 100 paired seeds, and with a freeze delay of 500 ms to 26. The new case kept its 23 to 25, and with the first, 10 instead of 4 of 48 runs of `narrow-uplink.yaml` failed.

**The wait on the uplink** now counts. At each keyframe, the log compares the first packet's arrival and RTP timestamp with those of the 200 packets before it. The excess is added to the delay with which a cursor decides whether the next layer is in time. Simulated on 100 paired unused seeds from 850001:

| Case | Failed runs | Violations of check 9 | Enhancement ratio |
|---|---|---|---|
| `large-keyframe-at-650-kbps` | 18 → 8 | 25 → 8 | |
| `oversized-keyframe-from-narrow-uplink` | 30 → 15 | 52 → 28 | 0.739 → 0.712 |

**Cost.** That ratio, and a keyframe that meets a stall of its uplink can start every viewer at a lower layer. **Test.** `TestKeyframeLayersAllowForQueueOfUplink`.

**Spending the keyframe budget on base-layer viewers first** gained nothing. Urgent requests could follow a keyframe after 300 ms while the budget had room, and upshifts waited 1 s longer for 5 s after an urgent one. On the same seeds, 16 and 30 runs failed instead of 18 and 30.
