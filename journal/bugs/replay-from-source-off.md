# replay-from-source-off

**Found by** the model testers `media` and `record`. The replay to newcomers was in this journal.

**How it showed.** Viewers got pictures from up to 4 s before a source came on, and from up to 5 s before their own admission.

**Cause.** A log kept what its publisher sent while off, and a new cursor started at any recent keyframe.

**Fix.** The log and the simulcast merger are emptied when a source comes on. A member's first transport starts cameras and audio at nothing that arrived before its commit. A hand-over passes that bound on.

Screens followed as [screen-replay-before-admission](screen-replay-before-admission.md).

**Failed attempts.** Requesting the newcomer's keyframe with deferred priority saved keyframes, but first pictures took up to 1.9 s. The same bound for screens made `web/test/network/screen.test.js` fail in 3 of 3 runs: Chromium repeats an unchanged screen, so a newcomer needed a keyframe, and its first picture at 400 kbps took 7.7 to 10.7 s instead of 3.0 s. Without the limit on a screen's keyframes that test passed twice, at 5.3 and 6.6 s, but each join would then cost all viewers a large keyframe.

**Cost.** Joins now need keyframes. In `simulate scenarios/school-hour.yaml --packets --scale 0.3`, seeds 1 to 4, the median first picture went from 349-363 ms to 478-496 ms, its p99 from 1,067-1,391 ms to 1,149-1,384 ms, and a publisher's keyframes per 10 s from 11-14 to 19-20.

**Test.** `TestForwardNothingSentWhileSourceWasOff`, `TestForwardNothingSentBeforeAdmission`.
