# withdrawn-downshift

**Found by** a model, in the traces of [overload-freezes](overload-freezes.md).

**How it showed.** A full loop requested keyframes every 500 ms without shedding a layer.

**Cause.** A layer counts as held until its keyframe, and a loop that catches up keeps all held layers. It so withdrew the downshift, whose keyframe then made it late again.

**Fix.** A layer that the ledger has taken returns only out of measured spare time, like a new one.

| Seed of `random-overload` | Withdrawn downshifts before | After |
|---|---|---|
| 7359 | 1,048 of 1,693 | 246 of 1,219 |
| 880102 | 2,204 of 2,786 | 274 of 1,602 |
| 4200017 | 252 of 335 | 0 of 358 |

**Cost.** In 55 seeds, mostly of small fleets, the mean enhancement ratio fell from 0.938 to 0.935, and the smooth share of admitted sessions from 0.874 to 0.866. They had 1,177 instead of 1,292 freezes, and 16 instead of 15 seeds failed: the fix does not reduce overload-freezes measurably. It was not measured on real processes.

**Test.** `TestShedLayerReturnsBeforeItsKeyframeOnlyWithinTheRaiseLimit`.
