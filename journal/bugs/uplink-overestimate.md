# uplink-overestimate

**Found by** a model tester with scenarios for the simulator.

**How it showed.** A Go publisher added a layer whose keyframe its uplink could not carry, and its viewers froze.

**Cause.** Jitter raised the estimate from 620 to 910 kbps for 250 ms, and `MaxKeyframeBytes` followed it.

**Fix.** It follows the lower bound of two consecutive samples. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. 36 and 0.

**Cost.** None measured in 12 seeds of `narrow-uplink.yaml --scale 0.5`.

**Test.** `TestKeyframesDoNotFreezeNarrowLinks/jittery-uplink`.
