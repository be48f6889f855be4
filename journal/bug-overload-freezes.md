# overload-freezes

**Open.** Found by a model that read this journal, and by a model tester.

**Within the reserve,** seeds 7112, 7359 and 880102 of `random-overload` passed before any change to shedding, so their cause is unknown. After the fixes of `keyframe-fan-out` and `denial-rule-freezes-base-layers`, 129 of the first 130 such seeds from 991000 passed, which is no evidence of a gain. Seed 991199 had two freezes after a throttle, which were not traced.

**Beyond it,** 11 of 15 small fleets with kills and a camera surge failed. No viewer froze unless a fault had touched it or its source.

**Causes.** In each of six traced freezes, the viewer or its source had been refused re-homing: the survivors were full. In the other kind, a throttle leaves a forwarder less CPU time than its base layers need, and no other has room for its meetings.

**Failed attempt.** A throttled loop adds layers whenever it has caught up, and falls behind again. Without upshifts for 4 s after a shortage, 4 instead of 3 of 20 seeds with throttles failed, with 585 instead of 688 freezes. That was not kept.

**Test.** `TestKnownBugsOfOverloadAndFailover/only-survivor-is-throttled`.
