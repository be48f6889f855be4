# slow-encoder-delays-upshift

**Open; a cost of 35d4a860.** Found by that commit's author, a model, and repeated by the model tester `verify-media`.

**How it showed.** A Chromium camera goes from one layer to three, and its viewer on an unlimited link usually gets 360p first. These times run from the subscription to 720p, on 2 cores, with all processes stopped and continued in short cycles:

| Mean pause after each 30 ms | 792946de | Now |
|---|---|---|
| None, beside seven busy loops | 557 to 732 ms | 234 to 428 ms |
| 50 ms | 929 to 1,228 ms | 602 to 778 ms in 6 of 8 rounds, else 1.8 and 2.1 s |
| 60 ms | 934 to 1,458 ms | 581 to 932 ms in 3 of 12 rounds, else 1.6 to 2.5 s |

On a VM with about 50% steal, single rounds took up to 6.5 s, against 2.1 s before.

**Cause.** The [single keyframe](../screens-and-layers.md#from-a-thumbnail-to-720p) is captured before the encoder's restart, so `measureUplinkDelay` includes that restart. `mustTruncateKeyframe` ends a keyframe before a layer that would be over 400 ms late, even if the link needs no time for it. The viewer then waits for a deferred keyframe. The earlier second keyframe came from a running encoder.

| Failed attempt | Result |
|---|---|
| Ignore the publisher's delay | `TestKeyframeLayersAllowForQueueOfUplink` fails: narrow links need it |
| Keep a layer that the link transfers within 33 ms | It fixes the test's case. With pauses of 60 ms, 4 of 12 real rounds still took 1.6 to 3.1 s. It was not run in the simulator, and not kept |

35d4a860 stays, because it shortens the switch by 0.1 to 0.3 s for a publisher that is not starved.

**Test.** Expected to fail: `TestKeyframeOfSlowEncoderKeepsLayersOnWideLink`, and in the engine `TestAddedLayersReachViewerSoonAfterLateKeyframe`.
