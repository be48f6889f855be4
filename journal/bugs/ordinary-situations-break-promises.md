# ordinary-situations-break-promises

**Partly fixed.** Found by a model that ran its own scenarios on real processes. The figures below are from the simulator, on paired unused seeds.

## A downshift during a pause took 6 s

**Cause.** The layers fitted in time, but the viewer was not told of its suspended tiles. That message passes the owner. The forwarder took 4 s to notice a paused gateway, and a joined client ignored its sender reports even then.

**Fix.** A slot whose suspension or frame rate has changed reports that in sender reports, also with an owner. A joined client applies it unless the gateway has sent a status within 1 s. With a paused gateway and a paused forwarder, 12 seeds had 5 late downshifts of 432 instead of 27, and the mean of the runs' longest fell from 4.8 to 2.0 s.

On real processes, a pause of the gateway alone made no downshift late, also on b5090c41: 3 seeds each. So the original case is not confirmed as fixed, and no browser was tested with it.

**Cost.** Three small RTCP packets per change. Earlier clients ignore them.

**Test.** `TestViewersLearnOfSuspensionsWhileTheirOwnerIsPaused`, `TestJoinedClientLearnsOfASuspensionThatItsGatewayDoesNotReport`.

## A small school line fills or falls back

| Cause | Fix |
|---|---|
| A group's cut paused every tile that awaited a downshift, also of viewers who had lost nothing | Only a viewer with loss, or with a queue of over 120 ms, pauses |
| Fewer than 12 viewers got no fair share. Each backed off alone, and some waited over 10 s for tiles that fitted | A group forms from 4 viewers |
| With that alone, five viewers on a narrow link were frozen for 44% of the time. Each took the others for a download, which exempts its base layers from the share | After an overflow, the exemption needs a total rate that the viewer's own bottleneck cannot have carried |
| Suspended viewers on separate links of 100 kbps formed a group, which delayed their return by 6 s | A link that carries no tile has no spare capacity |

| Case | Seeds | Failed runs | Late downshifts | Violations of check 9 |
|---|---|---|---|---|
| The joins of 66 pupils fill a line; first fix only | 40 | 10 → 1 | 2 → 2 | 17 → 0 |
| The line of one class of 4 to 20 falls to 800 kbps each | 100 | 66 → 9 | 506 → 28 | 246 → 0 |
| The line of five viewers falls to 400 kbps each | 100 | 42 → 19 | 156 → 35 | 0 |
| One class starts downloads together on separate lines | 100 | 8 → 14 | 13 → 20 | 0 |

On real processes, the line of nine members fell to 800 kbps each in 3 seeds. With b5090c41, each run had a downshift that never completed, and 4 to 6 safety violations. Now the longest takes 1.4 s, without a violation. The runs shared their machine, and the bench did not pass them; the last pair was invalid.

**Cost.** The last row, although its main tiles freeze for 4% less time. In the first row, thumbnails freeze for 22 instead of 17 s per hour, and main tiles for 44 instead of 46.

**Failed attempts.** A group from 3 viewers froze main tiles for 194 instead of 122 s per hour on a line of three. Ending the exemption at any overflow gave 55 instead of 6 late downshifts on separate lines, and ending it at the second overflow made every downshift of the five viewers late.

**Test.** `TestSmallSchoolLineKeepsTheTilesThatFit`, and two cases of `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers` that were expected to fail. On unused seeds, those two still fail in 2 of 6 sets of 8 runs each, against 6 and 3, so their `-rate` variants [keep the mark](../reviews/media.md).

**Tiles that return together.** In both traced failures of a line of nine, the cut of base layers ended while the queue still stood at 40 to 80 ms. The base share exceeds the measured share by 10%, so each viewer added two tiles instead of one. Their keyframes refilled the queue, and a second cut followed. Now only kept tiles get those 10% while the queue of a fall stands.

| Paired unused seeds | Failed runs | Late downshifts |
|---|---|---|
| 400 of `line-falls-back.yaml` | 2 → 0 | 8 → 0 |
| 100 of `far-below-base-layers` | 67 → 53 | 2,179 → 1,580 |
| 100 of `near-base-layers` | 9 → 5 | 14 → 14 |
| 100 of `joins-fill-line.yaml` | 3 → 3 | 1 → 1 |
| 100 each of 5 and of 15 viewers with one tile | 3 → 3 | 15 → 15 |

These include the [two](repairs-lower-estimate.md) [fixes](speech-reserve-suspends-tiles.md) of the estimator. Main tiles on the filling line froze for 2.0 instead of 1.9% of the time. Withholding the 10% also after the queue had drained failed 7 instead of 1 of 200 runs of classes of 4 to 20, and was not kept. The test is `TestTilesReturnWithinTheMeasuredShareWhileTheQueueOfAFallStands`.

## A provider declines, recovers and falls again

The long suspensions were reproduced with 100 viewers with thumbnails, and [are fixed](shared-link-late-downshift.md#base-layers-after-a-fall): 0 instead of 7 of 50 seeds fail. An earlier scenario of this situation, with 16 of 40 failures, was not kept, and so was not run again.

**Open.** In `provider-declines-twice.yaml`, the second fall goes from 2,500 to 950 kbps in 3 s. 90 of 100 seeds have late downshifts, against 92 before the last fixes, and 18% of all downshifts are late. The listed ones start 1.2 to 1.5 s into that fall and take up to 2.6 s. This is counted as [shared-link-late-downshift](shared-link-late-downshift.md), whose attempts concern such steep falls. `TestDownshiftsFollowSecondFallOfProvider` is expected to fail.

**Cause.** The group cuts to a capacity that has already passed, and then has to cut again. Seeds 9750001 to 9750003 show the same sequence. These times are from the first:

| Time | Capacity per member | Event |
|---|---|---|
| 24.3 s | 1,830 kbps | The first downshifts become due. There is no queue yet |
| 25.35 s | 1,290 | First measurement: packets take 1.17 times as long to arrive as to leave. The queue of 35 to 40 ms is below `exceededQueueDelay`, so nothing is cut |
| 25.55 s | 1,180 | The loops measure 1,140 to 1,425 kbps, and cut the share to 1,004 to 1,250 |
| 25.75 to 25.95 s | 1,080 to 980 | Further cuts, each with its keyframes. The queue grows from 110 to 165 ms, but `isSwitching` prevents the cut for overload. `trend` has not seen two falls, and projects nothing |
| 26.15 s | 950 | The queue overflows with 14 to 18% of loss, and the cut for overload follows |
| 26.9 s | 950 | The selected layers fit, after 2.6 s |

**Attempt: cut ahead of the fall.** In `applyMeasurement`, let r be the lower of the queue's growth and the allocated rate over the capacity. If r exceeds 1/`targetLoad` after the first measurement, the loop cuts at once, and divides the cut's load by r². On 8 tuning seeds with 333 late downshifts, an earlier cut alone left 327, a load divided by the growth alone 60, both 33, and both with the square 0.

| Paired unused seeds from 9770001: failed runs, late downshifts | Before | Every measurement | Not during a ramp or `isSwitching` |
|---|---|---|---|
| 50 of `provider-declines-twice.yaml` | 46, 1,743 | 4, 102 | 16, 149 |
| 100 of `far-below-base-layers` | 63, 2,304 | 45, 1,102 | 54, 1,898 |
| Its main tiles' frozen time | 0.083% | 0.060% | **0.153%** |
| 100 of `near-base-layers` | 3, 0 | 3, 0 | Not run |
| 30 of `line-falls-back.yaml` | 0, 0 | 0, 0 | 0, 0 |
| 30 of `separateLinksScenario` | 30, 248 | 30, 244 | 30, 243 |
| Throughput variation of `TestProviderGroupFillsSharedLinkSteadily/collapse`, seed 1, limit 0.05 | 0.044 | **0.104** | 0.044 |

Neither form is kept. The first fails that one test of the simulator's suite, and has one violation of check 9 on the provider's seeds. Excluding only ramps gave a variation of 0.085, so a new share's keyframes probably pass for a fall on a constant link. The second form nearly doubles the frozen time of `far-below-base-layers`, which is untraced. It is the most promising one, and needs that trace and the remaining shared-link cases.

## A household's link halves beside a download

**Open.** It needs a queue whose size is in bytes, so that it holds twice as long after the fall. `TestLayersFitDifficultLinksInTime/household-link-halves-beside-download` fails 17 of 24 seeds on b5090c41.

**Cause.** Nearly all late downshifts have a download's queue of over 400 ms. In the traced one, the layers fitted after 0.5 s, but the queue stayed at 460 to 540 ms for 8 s, so every picture was late. A download that reacts only to loss refills whatever the media releases.

**Partial fix.** Probes took a fifth of the viewer's rate there, although no layer is added above 270 ms. They are no longer sent. On 100 paired seeds, late downshifts fell from 158 to 125 of 2,089.

**Failed attempt.** Only loss shrinks the download's window, so the forwarder padded at half of the capacity above a queue of 375 ms, until the queue overflowed. On 100 paired seeds, late downshifts rose from 121 to 134, although main tiles froze for 6.5 instead of 8.9% of the time. It was not kept.

**Rate.** 69 of 100 seeds fail, with 122 late downshifts of 2,079. With queues of at most 150 instead of 300 ms before the fall, 6 fail, with 5 late downshifts.

## A large keyframe at 650 kbps

**Open**, and reproduced in [downshift-discards-keyframe](downshift-discards-keyframe.md).

## Not reproduced

An undeclared assembly over several forwarders passed 4 seeds in the simulator, as 750 viewers at four times the CPU cost. Its cause on real processes is unknown.

## Three new seeds each

Simulated on seeds 872001 to 872003, after the fixes of [copies](late-downshifts-regressed.md#copies-before-a-collapse) and of the keyframe's wait on the uplink.

| Situation | Passed | Failures |
|---|---|---|
| A provider declines, recovers and falls again | 3 | |
| Joins fill a school line | 3 | |
| The line of one class falls back | 2 | Two downshifts of 2.9 s |
| A household's link halves beside a download | 0 | Four downshifts that never complete, all at a queue of over 400 ms |
| An undeclared assembly, as 750 viewers at four times the CPU cost | 3 | |
| A large keyframe at 650 kbps | 3 | None, but 11 of 100 other seeds fail, against 25 before |
| A downshift while the owner is paused | 3 | |

Two builds with [a further rule for newcomers](keyframe-limits-exceeded.md#newcomers-at-a-fresh-keyframe) ran seeds 870001 to 870003. The household failed all six runs, the decline one, and the keyframe one. The others passed; the assembly ran with one of those builds.

## Three new seeds each, on e13e65a5

Simulated. The assembly also has `--cpu-factor 4`.

```sh
galemeet simulate scenarios/situations/NAME.yaml --packets --seed 9750001 --seed-count 3
galemeet simulate scenarios/forwarder-crash.yaml --packets --seed 9750001 --seed-count 3
```

| Scenario | Passed | Failures |
|---|---|---|
| `provider-declines-twice` | 0 | 26, 19 and 54 late downshifts. Its second fall is newly written, so the earlier table does not compare |
| `joins-fill-line` | 3 | None of a promise, but only 53% of one run's sessions are smooth |
| `line-falls-back` | 3 | |
| `household-link-halves` | 1 | One late downshift each, at a queue of over 400 ms |
| `undeclared-assembly` | 3 | |
| `keyframe-at-650-kbps` | 3 | None, but 12 of 100 other seeds fail |
| `downshift-during-pause` | 3 | |
| `forwarder-crash` | 2 | [13 keyframes](keyframe-limits-exceeded.md) |

## Three new seeds each, on real processes

Seeds 9863001 to 9863003 with `galemeet bench`, on an idle 32-vCPU AMD EPYC VM, with [the fix for lost feedback](lost-feedback-freezes-full-link.md). The assembly had 3,000 members instead of 750. The causes of the failed runs were not recorded.

| Scenario | Passed |
|---|---|
| `provider-declines-twice` | 0 |
| `joins-fill-line` | 3 |
| `line-falls-back` | 3 |
| `household-link-halves` | 0 |
| `undeclared-assembly` | 3 |
| `keyframe-at-650-kbps` | 2; the failed one is 9863001, whose eight runs waited 58 s for the host |
| `downshift-during-pause` | 3 |
| `forwarder-crash` | 3 |
