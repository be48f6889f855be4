# ramp-freezes-returning-tiles

**Mostly fixed.** A regression of the [pause of the dither](shared-link-late-downshift.md#base-layers-after-a-fall). Its author, a model, saw it in the simulator, and the model tester `verify-media-2` traced it. It was not run on real processes.

**How it showed.** About 3 s after a shared link fell far below its viewers' base layers, tiles that fit froze for 0.2 to 0.4 s, which breaks check 9.

**Cause.** The returning dither adds tiles, and each starts with a keyframe. The group's next ramp started at the same time, and its padding filled the link.

**Fix.** A loop whose members lack base layers starts no ramp until the dither has returned.

Simulated `far-below-base-layers`, lengthened to 21 s or more:

| Build | Seeds | Violations of check 9 | Late downshifts |
|---|---|---|---|
| 4cab3940 | 64 from 500001 | 0 | 2,819 |
| Without the pause | 32 from 500001 | 0 | 1,322 |
| With the pause | The same | 19 in 6 runs | 595 |
| With the pause and this fix | The same | 0 | 549 |
| With the pause | 48 unused from 610001 | 16 in 7 runs | 875 |
| With the pause and this fix | The same | 2 in 1 run | 914 |

The pause stays, because the old bug was worse: it had over twice the late downshifts, and froze main tiles for twice as long. The remaining violations count as [shared-link-freezes](shared-link-freezes.md).

| Failed attempt | Result |
|---|---|
| The dither returns within 10 s instead of 2 | 1 violation in 64 runs, but five viewers froze for over 2% of the time in 11 instead of 1 of 32 runs |
| Its return stops during congestion | 26 violations in 32 runs |
| No ramp after any fall, also where base layers fit | `few-viewers-per-forwarder` missed its limit of throughput variation |

**Cost.** Such a group's first ramp starts up to 3.5 s after the fall, so it can notice an early recovery later.

**Test.** `TestRampWaitsForTheDitherOfBaseLayers`.
