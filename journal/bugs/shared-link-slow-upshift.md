# shared-link-slow-upshift

**Found by** the model tester `t3-media`, as a regression of the fix of few-viewers-stay-frozen (473584a).

**How it showed.** After their shared link recovered, three viewers needed 4.0 to 6.3 s for their layers in six runs of real processes, against 1.3 to 3.6 s before.

**Cause,** traced in the simulator. At a queue of several viewers, only trials raise the limit: `isMediaQueue` disables `hasRecovered` and the probes.

**Partial fix.** Bursts end the limit again if they prove twice the demand of all viewers of the queue. On 24 unused seeds from 7100, the median recovery fell from 5.2 to 3.3 s in the tester's scenario, and from 4.3 to 2.8 s in the test's. Freezes and late downshifts did not rise in these or in seven other shared-link scenarios. Real processes needed 1.9, 3.0, 3.7 and 5.9 s. One of these runs was frozen for 0.6% of the time, which was not traced.

**Still open.** 42 of those 48 runs exceed 2 s, and the worst needs 6.6 s. Without probes, the bursts of a base layer prove little before the next trial. A viewer whose own link is below twice the demand of all still depends on trials.

| Failed attempt | Result |
|---|---|
| Bursts need to prove only the demand of all viewers | A median of 2.2 to 2.5 s, but after a partial recovery the enhancement ratio falls from 0.76 to 0.71, and freezes beside downloads rise from 2.4 to 2.9% |
| That, and probes once the queue has been empty for 300 ms | A median of 1.6 s, but five viewers at a queue of 500 ms are frozen for 0.6% instead of 0 |

**Test.** `bursts-end-limit` shows the fix. The open part is the case `upshift-after-recovery` of `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers`, expected to fail. The tester also found that 473584a had reduced an expected failure of 24 seeds to one passing seed; `five-viewers-fit-in-time` restores it.

**State at 3360fe69.** After their shared link recovers, a few viewers need 2 to 6 s for their layers, on real processes. Simulated on 24 seeds from 8840001, `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers` has 17 of 24 runs, with a mean of 3 s.

**Groups of four and more.** A model tester found that the [fair share for 4 to 11 viewers](ordinary-situations-break-promises.md#a-small-school-line-fills-or-falls-back) slows their upshifts. Five Chromium viewers shared a line that returned to 20 Mbps from 300, 1,100 or 1,500 kbps, five times in two runs of each build. Most regained 360p after 4 to 6 s, against 1 to 3 s with b5090c41. At 1,100 kbps they had fewer frozen seconds than before.

In the simulator, on 12 seeds, five viewers need a mean of 5.8 s instead of 4.8 s from 400 kbps each. Fifteen need 5.8 s with either minimum size, so small groups now have the delay of large ones. The probable cause, from the code, is the group's ramp and its `proofDuration`. No fix was tried. The case `five-viewers-upshift-after-recovery` is expected to fail.

**Fix for groups.** A trace had 1.2 s of rest, 1.7 s of ramp, 1.5 s of proof and 1.2 s of raising the share. A group now takes its whole demand at once if most members' bursts prove twice the demand of all, and twice their rate during the congestion. A loop that has all limited members proves a ramp in 0.6 s.

Figures are simulated, on 100 paired unused seeds from 760001, against 4cab3940. Five viewers regain their layers in 3.2 instead of 5.7 s, five with thumbnails in 3.0 instead of 4.5 s, and fifteen in 4.8 instead of 5.6 s. A partial recovery is unchanged. No browser was run. The limit of 2 s is still missed: a base layer has no bursts, so the evidence waits for the ramp's padding. The regression limit of `five-viewers-upshift-after-recovery` fell from 7 to 4.5 s.
