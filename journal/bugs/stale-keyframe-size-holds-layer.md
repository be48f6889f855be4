# stale-keyframe-size-holds-layer

**Partly fixed. Found by** a model tester with real browsers.

**How it showed.** A tile stayed at 180p behind a token bucket of 820 kbps, although 360p fit.

It did not repeat with Chromium's fake camera or with random rectangles, whose 360p keyframes need 100 to 460 kbps. It did with a camera that first shows a detailed pattern and then a plain picture. The estimate of a 360p keyframe stayed at 1,494 kbps for the remaining 25 s, while all three layers together had fallen to 123 kbps. The tester's own picture is not known.

**Cause.** `keyframe.Sizes` changes only with a keyframe, and a tile whose next keyframe does not fit requests none. That tile also ends the allocation, so the later tiles get no enhancement layer either.

**Fix.** If a tile's next layer fits but its keyframe does not, and the source has sent no keyframe for 30 s, the forwarder requests one. It replaces the means, which would otherwise need up to 16 keyframes. The same run then reached 720p after 24 s of the plain picture.

| Option | Verdict |
|---|---|
| Scale the size with the layer's rate | Not built. A camera's encoder keeps its rate when the scene changes, and a still detailed scene has a low rate and large keyframes |
| Ignore old sizes in the allocation | Not built. It would apply to every upshift in a quiet meeting |
| Request a keyframe every few seconds | Not built. Each one is large, and [can freeze the narrow viewers](downshift-discards-keyframe.md) |

**Regression.** The model tester `verify-transport` found that this fix froze every viewer each 30 s, for as long as the scene stayed detailed. Such a keyframe takes long to leave the publisher, and lost layers and repeated requests can add three more. Now the 30 s double, up to 8 minutes, with each refresh after which the sizes have not fallen by a third.

Real processes and Chromium, with a still pattern of 14-pixel squares at 720p, one viewer behind 900 kbps and one without a limit. One run of 2 minutes each, without the join:

| Build | Refreshes | Keyframes | Narrow viewer frozen | Other viewer frozen |
|---|---|---|---|---|
| e29937d4, without the fix | 0 | 0 | 0 s | 0 s |
| Every 30 s | 3 | 7 | 2.4 s | 3.6 s |
| With the backoff | 2 | 6 | 3.4 s | 1.7 s |

So two minutes show only the longer interval, and no less freezing. By the intervals, a lesson of 45 minutes has 8 refreshes instead of 90. Squares of 20 pixels caused one freeze in two refreshes, and squares of 40 pixels no refresh. With the backoff, a picture that turned plain after the first refresh reached 720p after 55 s. Real cameras were not measured.

**Still open.** Only a keyframe shows the new size, so the tile waits for the next refresh, far beyond the 2 s of an upshift. Each refresh of a detailed scene still freezes its viewers, for 0.5 to 2.7 s in these runs.

**Test.** `TestTileRegainsLayersAfterKeyframeSizesExpire` and `TestRefreshWaitsLongerAfterKeyframeThatStayedLarge`. `TestTileRegainsLayersSoonAfterDetailedScene` is expected to fail.
