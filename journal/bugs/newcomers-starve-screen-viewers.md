# newcomers-starve-screen-viewers

**Found by** a model tester of the forwarder's fixes, on real processes. It is a regression of [newcomers-wait-for-screen](newcomers-wait-for-screen.md).

**How it showed.** While a student joined every 1.5 s, viewers with 600 to 900 kbps got only a screen's keyframes of 200 kB.

**Cause.** Newcomers could cause a keyframe every 2 s, also where a present viewer's link needed that long for one.

**Fix.** Each cursor measures how long it takes to send a screen's keyframe. Until every viewer has had as long again for other pictures, the earlier budget applies: two early requests, then one per 30 s. Relay subscriptions carry that time upstream in a trailing field, which earlier releases ignore. A spacing by the keyframe's size alone would make newcomers wait also where every link is fast.

**Cost.** All viewers share one encoding, so beside a viewer who needs over 1 s per keyframe, a newcomer's request again waits for up to 4.5 s. In one run of the tester's case, the viewer with 600 kbps got 143 of 200 pictures, and the one with 900 kbps 187.

**Test.** `TestJoinsLeaveNarrowScreenViewerTimeForDeltaPictures`.
