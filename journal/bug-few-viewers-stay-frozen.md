# few-viewers-stay-frozen

**Found by** the model tester `t-media`.

**How it showed.** Five viewers share a link that falls to 1,500 kbps, of which their base layers and audio need 77%. They were frozen for 32 to 87% of the time, and did not recover. 334e8e1 has the bug too, but later changes to the estimator made it much worse.

**Cause.** The fair share held each viewer at its base layer, so each kept probing for more capacity. A probe is sized for the whole link: about 140 kbps per viewer. Together they kept the queue full, and each viewer took that for a download.

**Fix.** A viewer under a fair share sends no probes for capacity while its estimate is over twice its layers. During a backoff, none go into a standing queue.

**Failed attempts.** Denying repairs, and applying the base layers' share beside a supposed download, did not help. Stopping probes only at loss left 17 to 51% frozen.

**Result.** Mean frozen time in the simulator, on 16 unused seeds:

| Queue | 334e8e1 | Before | After | Worst seed after |
|---|---|---|---|---|
| 250 ms | 21% | 34% | 8% | 29% |
| 500 ms | 28% | 83% | 4% | 21% |

**Still open.** That remainder, which was not traced. 11 and 3 of those 16 runs also fail a check, against 13 and 6 before.

**Cost.** Not measured: after a share ends, a viewer may need a probe before its upshift.

**Test.** `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers/freezes-end`. The open part: `freezes-are-brief`.
