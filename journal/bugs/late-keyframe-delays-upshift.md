# late-keyframe-delays-upshift

**Open. Found by** the model that made a camera add its layers [with one keyframe](../screens-and-layers.md#from-a-thumbnail-to-720p). That change caused it.

**How it showed.** A new speaker's viewers got 360p first. 720p took 1.8 s in 1 of 15 rounds in which all processes paused for 0.3 s every second. On 2 cores with about 50% steal, single rounds took up to 6.5 s, against 2.1 s before the change.

**Cause.** The forwarder ends a keyframe before a layer that would be over 400 ms late, and the encoder's restart counts toward that. The viewer then waits for a deferred keyframe.

**Why the change stays.** It lowered the median by about 300 ms in each [measured model](../intermittent-tests.md#two-video-tests-in-one-ci-run).

**Not tried.** Lifting the deferred interval after a truncated keyframe that has added layers. Every viewer would pay for that keyframe.

**Test.** `TestAddedLayersReachViewerSoonAfterLateKeyframe` is expected to fail. `TestAddedLayersReachViewerWithTheirFirstKeyframe` is the same case with a timely keyframe.
