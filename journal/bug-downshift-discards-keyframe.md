# downshift-discards-keyframe

**Found by** a model tester with scenarios for the simulator.

**How it showed.** Tiles froze for 0.2 to 0.5 s on constant, lossless links with large keyframes.

**Cause.** A tile paused or skipped by the age of its backlog, although that backlog was the end of a keyframe and already draining. A keyframe's layers were chosen once, from its source's mean size, without the link's queue or the other tiles' keyframes. The short skip was measured in arrival times, so it could skip more than 150 ms.

**Fix.** A backlog that drains in time is kept. The layers are decided again after each layer of the keyframe, with real sizes and delays. The short skip uses RTP timestamps. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. Downshift: 13 and 0. Speaker fallback: 74 and 0. Frequent keyframes: 182 and 6.

**Still open.** A keyframe of about twice the mean still freezes a nearly full link if its upper layer has not arrived when the lower one ends.

**Failed attempts.** Waiting for that layer before the decision gave 8 violations against 11, and idles the link. It was removed. The first version also counted the wait for an uplink repair as lateness, so viewers on fast links dropped layers and requested keyframes in a loop. A model tester found that on real processes. The delay now counts from the latest repair.

**Cost.** The enhancement ratio fell by up to 0.007. With all fixes of that commit, `unstable-links.yaml --scale 0.5` had 19 violations in 40 seeds, against 13 before. In 96 further seeds, with the later fixes, it had 39 against 41. `random-links`, `distant-links` and `narrow-uplink` had the same number in 12 seeds.

**Test.** `TestKeyframesDoNotFreezeNarrowLinks/downshift-during-keyframe` and `packetlog/keyframe_layers_test.go`. The case `oversized-keyframe-from-narrow-uplink` is expected to fail.
