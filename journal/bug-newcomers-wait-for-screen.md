# newcomers-wait-for-screen

**Found by** the model tester that checked the fix of [screen-replay-before-admission](bug-screen-replay-before-admission.md), of which it is a cost.

**How it showed.** A screen had keyframes of 100 kB and one picture per 900 ms. Students joined one by one, each 1.2 s after the previous one's first picture. From the second on, the first picture took 2.4 to 4.2 s, against 0.3 s in `476af7e`. With keyframes of 5 kB it took at most 0.6 s.

**Cause.** A newcomer needs a new keyframe of a screen that has changed. `uplink.pollKeyframeRequest` allows two early requests and then one per 30 s, and also charges the retry of an unanswered request. Later newcomers wait for the keyframe spacing, at most 4.5 s.

**Open.** No fix was attempted. Undoing the earlier fix would again show newcomers a screen from before their admission.

**Test.** `TestConsecutiveNewcomersReceiveScreenWithinThreeSeconds`, expected to fail.
