# screen-replay-before-admission

**Found by** the model that fixed `replay-from-source-off`, which left screens exempt.

**How it showed.** A member who joined during a screen share got up to 5 s of it from before the admission.

**Cause.** A cursor started at a screen's latest keyframe, whatever had followed it.

**Fix.** A newcomer starts at an earlier keyframe only if no later picture arrived before its admission. Behind a relay, the upstream's status must confirm that the log is complete; it has 4 more bytes for that, which earlier releases ignore and omit. Otherwise the newcomer requests a keyframe. Two such requests, and then one per 30 s, may precede the spacing of a screen's keyframes.

**Failed attempts.** With the spacing unchanged, the first picture at 400 kbps took 7.7 to 10.7 s. Without any spacing, each join would cost all viewers a large keyframe.

**Cost.** Chromium repeats an unchanged screen, so most newcomers need a keyframe. The first picture at 400 kbps in `web/test/network/screen.test.js` took 3.9 to 4.2 s in 3 runs instead of 3.0 s. In a series of joins, a newcomer waits up to 4.5 s for the keyframe of a large screen.

**Test.** `TestForwardNothingSentBeforeAdmission`, `TestReplayNoReplacedSlideFromPartlyRelayedLog`, `TestLimitScreenKeyframesOfConsecutiveJoins`.
