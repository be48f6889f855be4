# uplink-stall-drops-layers

**Found by** the model tester that checked the fix of [truncated-keyframe-loop](truncated-keyframe-loop.md).

**How it showed.** A publisher had a round trip of 350 ms, 5% uplink loss and keyframes of 20 mean pictures. In one run, 5 of 8 viewers on clean links of 4.5 to 8 Mbit/s fell to layer 0 after a keyframe, mostly for 1.2 s.

**Cause.** The wait for an uplink repair counted as the viewer's backlog. In the test, a backlog of 275 ms makes `Cursor.SeekKeyframe` skip to the keyframe. That is 170 ms old, above `FreshKeyframeAge`, so the cursor forwards layer 0 until the next keyframe, 1.2 s later. The run on real processes was not traced.

**Wrong guess.** A lowered target was thought to truncate the keyframe. In the test, the target is still 2 and no keyframe is truncated.

**Fix.** A cursor records when its sender last held it back, and `MeasureLinkBacklog` counts only from then. Pauses, skips, a keyframe's layers and the congestion controller use that. A cursor that skips a missing packet keeps its layers, because its link has been idle. In three runs of the tester's script, all 24 viewers kept layer 2.

**Cost.** After a repair, a narrow link sends late pictures for longer before it skips them. In the simulator at `--scale 0.3`, `narrow-uplink` and `distant-links` had the same results in 12 seeds, and `unstable-links` had 2 violations in 8 seeds, against 1.

**Test.** `TestViewerKeepsLayersAcrossLargeKeyframe`, `TestSkipOverMissingPacketKeepsLayers`, `TestPicturesBehindRepairAreNoBacklogOfLink`.
