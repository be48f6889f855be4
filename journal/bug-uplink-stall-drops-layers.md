# uplink-stall-drops-layers

**Found by** the model tester that checked the fix of [truncated-keyframe-loop](bug-truncated-keyframe-loop.md).

**How it showed.** A publisher had a round trip of 350 ms, 5% uplink loss and keyframes of 20 mean pictures. In one run, 5 of 8 viewers on clean links of 4.5 to 8 Mbit/s fell to layer 0 after a keyframe, mostly for 1.2 s.

**Cause.** The wait for an uplink repair counts as the viewer's backlog. In the test, a backlog of 275 ms makes `Cursor.SeekKeyframe` skip to the keyframe. That is 170 ms old, above `FreshKeyframeAge`, so the cursor forwards layer 0 until the next keyframe, 1.2 s later. The run on real processes was not traced.

**Wrong guess.** A lowered target was thought to truncate the keyframe. In the test, the target is still 2 and no keyframe is truncated.

**Open.** No fix was attempted.

**Test.** `TestViewerKeepsLayersAcrossLargeKeyframe`, whose case `with uplink loss` is expected to fail.
