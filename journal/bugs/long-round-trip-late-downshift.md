# long-round-trip-late-downshift

**Found by** a model tester with scenarios for the simulator.

**How it showed.** At a round trip of 590 ms, 1 downshift in 10 took over 2 s.

**Cause.** A collapse kept an enhancement layer that barely fitted, and sent its keyframe into the remaining queue. The keyframe was late, or the estimate's noise removed the layer, and a second keyframe missed the deadline.

**Fix.** A collapse cuts enhancement layers to 70% of the estimate, and a keyframe's layers allow for the queue. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. 23 and 1, of 252 downshifts.

**Second cause.** Keyframe requests waited for the projected queue. Until feedback showed the queue's limit, at about 1.3 s, that was up to three times the real one. A distant publisher then needed another 0.5 to 1 s.

**Second fix.** The requests leave as soon as the collapse is detected. In 32 unused seeds of the test's case, late downshifts fell from 164 to 36 of 480. The tester's scenario has 2 of 252. On deep queues with near publishers, p99 rose from 1.60 to 1.62 s.

**Still open.** In most traced cases the next keyframe came about 1 s after the request. The publishers' downlinks collapse at about the same time, and probably delay it. Not pausing a late tile, and a shorter wait between requests, changed little.

**Cost.** A layer between 70% and 88% of the new capacity returns only after the collapse, with another keyframe. The enhancement ratio did not change.

**Test.** `TestCollapseDropsEnhancementLayerThatBarelyFits` and `TestKeyframeLayersAllowForQueueOfLink`. `TestLayersFitDifficultLinksInTime/distant-collapse-with-jitter` is expected to fail. `TestViolationsOnDifficultLinksAreRare/distant-collapse` fails without the second fix.

**State at 3360fe69.** With a 500 ms round trip to viewer and publishers, heavy jitter and a deep queue, a downshift can take 2 to 3 s. Below 700 kbps, a round trip from 200 ms or a queue from 800 ms rarely takes up to 2.2 s, mostly if the speaker changes too. Simulated on 24 seeds from 8840001, `TestLayersFitDifficultLinksInTime` has 23 of 360 downshifts.
