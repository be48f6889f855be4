# newcomer-awaits-deferred-keyframe

**Found by** a model in sweeps of `narrow-uplink.yaml` in the simulator.

**How it showed.** A link fell just after its member had joined, and the first fitting picture took 2.2 to 3.8 s.

**Cause.** Where a keyframe is slow on the publisher's uplink, a newcomer's request was deferred for up to 3.5 s. That rule dates from when newcomers could replay the log, which [they no longer may](replay-from-source-off.md).

**Fix.** The rule is removed, so every viewer without a picture is urgent.

| Unused seeds, before and after | Check 10 | Check 9 | Smooth sessions |
|---|---|---|---|
| 200 of the test's scenario | 154, 0 | 0, 0 | 86.9%, 96.7% |
| 600 of 4 classes of 12, with uplinks of 1,400 to 1,900 kbps | 19, 0 | 6, 6 | 91.6%, 92.8% |
| 70 of `narrow-uplink.yaml` | 3, 0 | 5, 7 | 97.7%, 98.0% |
| 100 with keyframes of 15 pictures, a join every 0.8 s, and constant downlinks | 0, 0 | 0, 2 | 88.1%, 81.9% |

**Cost.** The last row: steady joins cause more slow keyframes. Its enhancement ratio falls from 0.88 to 0.86.

**Test.** `TestNewcomerFitsItsLinkDespiteExpensiveKeyframes`. `TestLogServesNewcomersBetweenExpensiveKeyframes` required the deferred priority, which is the bug, and now requires the urgent one.
