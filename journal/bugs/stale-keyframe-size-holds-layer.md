# stale-keyframe-size-holds-layer

**Found by** a model tester with real browsers.

**How it showed.** A tile stayed at 180p behind a token bucket of 820 kbps, although 360p fit.

It did not repeat with Chromium's fake camera or with random rectangles, whose 360p keyframes need 100 to 460 kbps. It did with a camera that first shows a detailed pattern and then a plain picture. The estimate of a 360p keyframe stayed at 1,494 kbps for the remaining 25 s, while all three layers together had fallen to 123 kbps. The tester's own picture is not known.

**Cause.** `keyframe.Sizes` changes only with a keyframe, and a tile whose next keyframe does not fit requests none. That tile also ends the allocation, so the later tiles get no enhancement layer either.

**Fix.** If a tile's next layer fits but its keyframe does not, and the source has sent no keyframe for 30 s, the forwarder requests one. It replaces the means, which would otherwise need up to 16 keyframes. The same run then reached 720p after 24 s of the plain picture.

| Option | Verdict |
|---|---|
| Scale the size with the layer's rate | Not built. A camera's encoder keeps its rate when the scene changes, and a still detailed scene has a low rate and large keyframes |
| Ignore old sizes in the allocation | Not built. It would apply to every upshift in a quiet meeting |
| Request a keyframe every few seconds | Not built. Each one is large, and [can freeze the narrow viewers](downshift-discards-keyframe.md) |

**Cost.** At most one keyframe per source in 30 s, while such a tile exists. Its effect on freezes was not measured beyond the simulator's tests, which pass unchanged. The tile waits up to 30 s, because only a keyframe shows the new size.

**Test.** `TestTileRegainsLayersAfterKeyframeSizesExpire`.
