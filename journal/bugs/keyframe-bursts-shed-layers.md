# keyframe-bursts-shed-layers

**Found by** a model developer, while fixing keyframe-fan-out.

**How it showed.** Near the egress limit, large keyframes for many viewers cost up to 30% of them enhancement layers repeatedly.

**Cause.** One keyframe made the loop 230 ms late at a mean load of 75%. The governor shed layers, which requested a keyframe. By its arrival the loop was punctual and had withdrawn the downshift, so it sent every layer and was late again. A trace had a keyframe every 500 ms instead of every 2 s.

**Fix.** While a late loop delivers more than the rate of its layers, the governor does not count the wait that the fan-out limit has planned for a burst of keyframes, up to 450 ms from its start. A loop that delivers less sheds as early and as much as before.

| Seeds 1 to 12 | Under 95% smooth | Enhancement ratio |
|---|---|---|
| The test's scenario | 7, now 0 | 0.84 to 0.90, now 0.92 to 0.94 |
| The tester's, with 60 viewers | 4, now 0 | 0.86 to 0.91, now 0.93 to 0.95 |

**Cost.** None measured: the two scenarios with larger keyframes have no freeze on those seeds.

**Test.** `TestLoadedForwarderKeepsBaseLayers/keyframe-fan-out-and-enhancement`, `TestWaitForKeyframesShedsOnlyUnderOverload`.
