# newcomers-wait-for-screen

**Found by** the model tester that checked the fix of [screen-replay-before-admission](screen-replay-before-admission.md), of which it is a cost.

**How it showed.** A screen had keyframes of 100 kB and one picture per 900 ms. Students joined one by one, each 1.2 s after the previous one's first picture. From the second on, the first picture took 2.4 to 4.2 s, against 0.3 s in `476af7e`. With keyframes of 5 kB it took at most 0.6 s.

**Cause.** A newcomer needs a new keyframe of a screen that has changed. `uplink.pollKeyframeRequest` allowed two early requests and then one per 30 s, and also charged the retry of an unanswered request. Later newcomers waited for the keyframe spacing, at most 4.5 s.

**Fix.** A retry is free, and the budget refills in 2 s. The budget dated from when newcomers could replay, so a viewer without a picture was an exception. Now it bounds each newcomer's wait, whatever the keyframe's size. Undoing the earlier fix would again show newcomers a screen from before their admission.

**Cost.** While members keep joining, all viewers get a keyframe every 2 s instead of every 4.5 s. In one run each of the engine's test harness, with 100 kB and one join per second, a viewer with 300 kbps was up to 4.7 s behind, against 3.7 s. With 500 kbps it was 2.4 s against 3.1 s, and with 1,000 kbps 0.8 s both times. Larger keyframes [starved narrow links](newcomers-starve-screen-viewers.md), so beside those the earlier budget applies again.

**Test.** `TestConsecutiveNewcomersReceiveScreenWithinThreeSeconds`. `TestLimitScreenKeyframesOfConsecutiveJoins` required the spacing of 4.5 s, which is the bug. It now requires 2 s, under six times as many joins.

**Still open** beside a viewer who needs over 1 s for a keyframe, because all share one encoding: `TestNewcomersReceiveScreenWithinThreeSecondsBesideNarrowViewer` is expected to fail.

**State at 3360fe69.** Beside a viewer who needs over 1 s for a screen's keyframe, consecutive newcomers wait up to 4.5 s for that screen.
