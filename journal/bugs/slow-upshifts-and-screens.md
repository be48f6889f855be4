# slow-upshifts-and-screens

**Found by** a model that read the journal.

**How it showed.** 15% of the upshifts on random links take over 2 s, and over 80% at 25 ms of jitter and a round trip of 150 ms. A moving screen is seconds late on a link below its rate.

**Token buckets: partly fixed.** They had 73% of the slow upshifts on random links. Each trial sent 64 kB slowly, although the previous one had emptied the bucket. It now sends what can have refilled. Upshifts within 2 s rose from 31 to 68% behind token buckets, and from 85.5 to 89.1% on random links, with no measured cost. Trials every 350 ms reached 84%, but smooth sessions fell from 87 to 79%.

**Jitter: open after failed attempts.** The estimate needs 1 to 1.5 s. The step to layer 1 has used a keyframe by then, and the next is granted 950 ms later.

| Attempt | Within 2 s | Why it was not kept |
|---|---|---|
| None | 43% | |
| No intermediate layer while the estimate rises | 42 to 44% | No gain |
| Follow-up probes of twice the size, and sooner | 71% | No gain on random links, and fewer smooth sessions: 97.4% against 98.4% |
| Keyframes for upshifts every 500 ms | 79%; with the probes 93% | Every viewer of the meeting pays for them, and `forwarder-crash.yaml` allows 12 in 10 s |

**Screens: open.** A screen has one layer. On the test's link of 250 kbps, a keyframe of 50 kB takes 1.6 s, so even with keyframes alone the picture is 3.2 s old before the next replaces it. That holds only while the keyframe's size is fixed. Pausing until a keyframe would shorten the packets' delay, which the test measures, and show nothing newer. A fix needs a second layer or a lower rate from the publisher, and was not built.

**Test.** `TestUpshiftBehindTokenBucketSendsOnlyTheRefilledTokens`. Expected to fail: `TestLayersFitDifficultLinksInTime/recovery-with-jitter` and `TestMovingScreenStaysCurrentOnNarrowLink`.

**State at 3360fe69.** 3.5% of upshifts on home links take over 2 s, and 76% at 25 ms of jitter and a round trip of 150 ms, and a moving screen is seconds late on a link below its rate.

**Later.** [Larger probes](../smoothness-targets.md#upshifts-under-jitter) leave 37% of those upshifts late. A screen that Chromium shares as video has [a second layer](../moving-screens.md).

**Keyframes for viewers at the base layer first** was tried as an urgent request from 950 ms after their last keyframe. On 40 paired unused seeds of falling wireless links, 2.0% of the upshifts were late instead of 4.0%. But main tiles froze for 52.4 instead of 50.6 s per hour, 57 instead of 53 downshifts were late, and keyframes rose by 4%, which already [exceed their limit](keyframe-limits-exceeded.md). It was not kept.
