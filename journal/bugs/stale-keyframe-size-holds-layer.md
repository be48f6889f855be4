# stale-keyframe-size-holds-layer

**Open. Found by** a model tester with real browsers.

**How it showed.** A tile stayed at 180p behind a token bucket of 820 kbps, although 360p fit.

It did not repeat with Chromium's fake camera or with random rectangles, whose 360p keyframes need 100 to 460 kbps. It did with a camera that first shows a detailed pattern and then a plain picture. The estimate of a 360p keyframe stayed at 1,494 kbps for the remaining 25 s, while all three layers together had fallen to 123 kbps. The tester's own picture is not known.

**Cause.** `keyframe.Sizes` changes only with a keyframe, and a tile whose next keyframe does not fit requests none. That tile also ends the allocation, so the later tiles get no enhancement layer either.

**Failed attempts.** Both are reverted.

1. **A refresh every 30 s** (c9204a2f). If a tile's next layer fitted but its keyframe did not, and the source had sent no keyframe for 30 s, the forwarder requested one. It replaced the means, which would otherwise need up to 16 keyframes. The run above then reached 720p after 24 s of the plain picture. But the model tester `verify-transport` found that each refresh froze every viewer for 0.5 to 2.7 s, for as long as the scene stayed detailed. Such a keyframe takes long to leave the publisher, and lost layers and repeated requests can add three more.
2. **A backoff** (8b1bb6ca). The 30 s doubled, up to 8 minutes, with each refresh after which the sizes had not fallen by a third. By the intervals, a lesson of 45 minutes had 8 refreshes instead of 90, but each still froze its viewers. A picture that turned plain after the first refresh reached 720p after 55 s.

Real processes and Chromium, with a still pattern of 14-pixel squares at 720p, one viewer behind 900 kbps and one without a limit. One run of 2 minutes each, without the join:

| Build | Refreshes | Keyframes | Narrow viewer frozen | Other viewer frozen |
|---|---|---|---|---|
| e29937d4, without refreshes | 0 | 0 | 0 s | 0 s |
| Every 30 s | 3 | 7 | 2.4 s | 3.6 s |
| With the backoff | 2 | 6 | 3.4 s | 1.7 s |

Squares of 20 pixels caused one freeze in two refreshes, and squares of 40 pixels no refresh. Real cameras were not measured. Freezing every viewer is worse than one viewer's missing layers.

| Other option | Verdict |
|---|---|
| Scale the size with the layer's rate | Not built. A camera's encoder keeps its rate when the scene changes, and a still detailed scene has a low rate and large keyframes |
| Ignore old sizes in the allocation | Not built. It would apply to every upshift in a quiet meeting |
| Request a keyframe every few seconds | Not built. Each one is large, and [can freeze the narrow viewers](downshift-discards-keyframe.md) |

**Still open.** Only a keyframe shows the new size. The tile stays at its layer until other viewers' requests have brought enough smaller keyframes, or until its link carries the old size.

**Test.** `TestTileRegainsLayersSoonAfterDetailedScene` is expected to fail: the tile still has layer 0 after a minute.
