# downloads-drop-layers

**Found by** the model tester `t-media`, as a regression from the fix of [competing-flows-freeze](competing-flows-freeze.md).

**How it showed.** Chromium on a link of 8 Mbit/s fell from 720p to 180p at each download of 1 MB. Long downloads, and a longer route with 3% loss, also cost layers.

**Cause.** The backoff cut at every growing queue of other traffic, also on a link with ample capacity. With random loss it cut at a constant delay too.

**Fix.** A cut for delay alone needs a queue that has grown. If no other viewer of the provider group reports the same delay, and the link carries three times the layers, only a ceiling allows a cut. The first overflow of such a queue sets no ceiling.

**Failed attempts.**

- Sparing every viewer that uses under a quarter of its link, or whose share of it has not risen: collapses of shared links got worse.
- Still cutting at an overflow: beside repeated slow starts the mean rate fell from about 900 to 450 kbps. It is now 900 to 1,375.
- Postponing a trial only above `repeatedCutDelay`, unless media can fill the queue: the ratio of `simultaneous-downloads` stayed at 0.914 in 16 unused seeds.

**Result.** In the simulator, on 16 unused seeds, the enhancement ratio after the route change rises from 0.962 to 0.987.

**Still open.** Beside a long download at a round trip of 120 to 200 ms, the ratio is 0.96, against 0.89 before and 0.99 on 334e8e1. If ten viewers of one group start such downloads at the same instant, their delays agree: 0.92, against 0.87 and 0.98. Removing the backoff would bring back the freezes of 20% on shared links.

**Cost.** More than three viewers who share a link but no provider group back off only after sustained loss (not measured). `five-viewers-after-collapse-and-recovery` fails 5 of 24 other seeds, against 10 before. It failed its own seed until [probes stopped during a backoff](few-viewers-stay-frozen.md), with 2 of those 24 failing.

**Trace of the open part.** The slow start's overflow cuts the limit to about 200 kbps. The download's growing queue of 25 to 60 ms then postpones the trials, and the top layer returns after 11 s.

**Test.** `TestViewersKeepLayersAtDelayOfTheirOwnLinks`. The open part: `simultaneous-downloads`.

**State at 3360fe69.** Long downloads at round trips of 120 to 200 ms cost enhancement layers, most if several viewers of one provider start them together. Simulated on 24 seeds from 8840001, `TestViewersKeepLayersAtDelayOfTheirOwnLinks` has 12% of the enhancement layers.
