# long-round-trip-late-downshift

**Found by** a model tester with scenarios for the simulator.

**How it showed.** At a round trip of 590 ms, 1 downshift in 10 took over 2 s.

**Cause.** A collapse kept an enhancement layer that barely fitted, and sent its keyframe into the remaining queue. The keyframe was late, or the estimate's noise removed the layer, and a second keyframe missed the deadline.

**Fix.** A collapse cuts enhancement layers to 70% of the estimate, and a keyframe's layers allow for the queue. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. 23 and 1, of 252 downshifts.

**Still open.** With 30 ms of jitter and several tiles, 52 of 120 are late, against 50 before. In the one traced case the estimate needed 0.6 s to follow, while the sender kept filling the queue.

**Cost.** A layer between 70% and 88% of the new capacity returns only after the collapse, with another keyframe. The enhancement ratio did not change.

**Test.** `TestCollapseDropsEnhancementLayerThatBarelyFits` and `TestKeyframeLayersAllowForQueueOfLink`. `TestLayersFitDifficultLinksInTime/distant-collapse-with-jitter` is expected to fail.
