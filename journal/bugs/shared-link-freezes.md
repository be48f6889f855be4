# shared-link-freezes

**Found by** the model that fixed `replay-from-source-off`.

**How it showed.** That fix changes when viewers start. `decline-and-second-collapse` then had 93.75% smooth sessions on its seed 1, against 96.25% before and a limit of 95%. Of the seeds 1 to 16, 3 fail on 476af7e (mean 96.6%), and 5 with the fix (mean 95.8%). The fix's additional keyframes may have a part in that.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A group needs 0.6 s to form and measure, and the queue overflowed meanwhile | Each viewer's [own backoff](competing-flows-freeze.md) acts until there is a share |
| The deep cut paused phones whose whole demand fits the fair share | Such members are exempt |
| The keyframes of one cut looked like a new overload | They no longer cause a deep cut |
| One measurement at the end of a drain looked like separate downloads. That loop left the group, and the others cut base layers to make room | Leaving needs two measurements, with differences beyond jitter |
| In a group of three classes, a class switched as a whole: 13 to 72% were smooth | The dither within a meeting is wider in a small group |

**Wrong guess.** Suppressing the backoff while a group is forming left 2 of 24 seeds failing.

**Result.** On 48 unused seeds, 99.6% of the sessions are smooth, and at least 97.5%.

**Still open.** The share is now [projected on a decline](shared-link-late-downshift.md). A share that is too low suspends a few tiles that fit: in 1 of those 48 runs for 0.3 s, and in 4 of 48 runs with 20 viewers per forwarder. The latter had 14 suspensions, against 26 in 1 run before.

**Cost.** The utilization in this case falls from 0.79 to 0.78.

**Test.** `TestProviderGroupFillsSharedLinkSteadily/decline-and-second-collapse`, `TestProviderGroupFollowsDifficultSharedLinks/three-large-meetings`, `TestJitterAtDrainedQueueDoesNotCountAsSeparateDownloads`, `TestCutExemptsMemberWhoseDemandIsSustainable`. The open part: `TestShareFollowsDeclineWithFewViewersPerForwarder/near-base-layers`.

**State at 3360fe69.** About 1 decline in 24 breaks check 12. Some declines of a provider's link briefly suspend a few tiles that fit. A school line that fills freezes some: `school-line.yaml` has 1.7 violations of check 9 per run, and 86% smooth sessions. Simulated on 24 seeds from 8840001, `TestShareFollowsDeclineWithFewViewersPerForwarder` has 2 of 24 runs.

**Later.** The group now [enters before a short queue overflows](../smoothness-targets.md#a-schools-line).

**After the [fixes of base layers after a fall](shared-link-late-downshift.md#base-layers-after-a-fall),** `near-base-layers` fails 4 of 100 unused seeds, and `school-line.yaml` breaks check 9 in none of 12.

If the line of five viewers with five tiles each falls to 1,100 kbps each, 12 of 100 runs still suspend a tile that fits for 3.5 s. The overflow's one measurement is up to a fifth too low, and only the next ramp corrects it. Dividing it by the congested members alone halved those violations, but on a line of 400 kbps each, failed runs rose from 5 to 11 of 100. `TestFewViewersKeepMainTilesOnLinkBelowTheirBaseLayers/just-above-base-layers` is expected to fail.

**The deleted decisive cut is not the missing rule.** It was restored for a test: one cut to the cautious load after 1 s of constant delay. On 100 paired unused seeds of `near-base-layers`, neither build broke check 12, and check 9 rose from 13 to 28 violations. On 40 seeds of a decline with a second fall, it removed the one failed run, and lowered the enhancement ratio from 0.969 to 0.954. It was not kept.
