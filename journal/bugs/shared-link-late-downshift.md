# shared-link-late-downshift

**Found by** a model that read the journal.

**How it showed.** Downshifts are late on a shared link that falls below its base layers, or has too few viewers for a group. `TestRFC8867/variable-capacity-two-flows` failed 15 of 16 seeds.

**Causes and fixes.**

| Case | Cause | Fix | Runs with a late downshift, before and on unused seeds |
|---|---|---|---|
| Two viewers | One raised its layer again when the queue had drained | [A backoff](competing-flows-freeze.md) | 15 of 16; 0 of 100 |
| Six viewers | Not traced separately | The same | 11 of 16 failed; 0 of 48 |
| A step below the base layers | Repairs of 80% loss kept the queue full. One noisy measurement, less a margin, set the base layers' share | No repairs above a third of loss. Further measurements replace the margin | 2 of 12; 0 of 32 |
| From 3,000 to 600 kbps in 12 s | The agreed share was about 1 s old | It is projected after two falls. On a steep decline, a loop cuts without the fleet | 8 of 8; 2 of 32 |

**Failed attempts.** Projecting by 2 s, or from a measurement of an overflow, raised the throughput's variation. Not projecting the base layers' share left 4 of 24 steep declines late.

**Still open.** The last row, by up to 0.44 s. A fall from 1,800 to 400 kbps in 6 s is late in 9 of 12 runs, by up to 0.94 s; before, in 8 by up to 1.48 s. The base layers' share must then stay between 85 and 100% of a capacity that falls by over 15% within the 500 ms that the check requires.

A collapse to 1.3 times the base layers of one class is late in [2 to 11 of 24 runs](few-viewers-stay-frozen.md). In the traced runs, some viewers lose every packet for up to 0.6 s and so cut late, and the spare 23% drains the queue, the repairs and the keyframes too slowly. Pausing tiles at a queue of 270 ms, or cutting when feedback is overdue, changed little.

**Cost.** See [shared-link-freezes](shared-link-freezes.md).

**Test.** `TestRFC8867/variable-capacity-two-flows`, `TestProviderGroupFollowsDifficultSharedLinks/steep-decline-below-base-layers`, `TestSharesAreProjectedOnlyAfterTwoFalls`. The open part: `TestShareFollowsDeclineWithFewViewersPerForwarder/far-below-base-layers` and `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers/fifteen-viewers-fit-in-time-rate`.

**State at 3360fe69.** If a shared link falls by over 20% per second and below its viewers' base layers, downshifts can take 3 s. If it collapses to 1.3 times the base layers of 3 to 15 viewers, 10 to 45% of the runs have a late one. Simulated on 24 seeds from 8840001, `TestShareFollowsDeclineWithFewViewersPerForwarder` has 605 of 4,769 downshifts.

**Further attempts**, on paired unused seeds of a step below the base layers (step) and of a decline with a second fall (decline). Counts are late downshifts, of which one bad run has over 100. None was kept.

| Attempt | Result |
|---|---|
| No probes for the cause of a delay under a congested fair share | Step 151 → 149, decline 129 → 133 |
| Pacing at the new layers' rate as soon as they have switched | Step 151 → 153, decline 129 → 198 |
| A first measurement of 100 ms | Step 301 → 3,321: the share is far too low |
| The cut of base layers lasts up to 200 ms longer | Step 301 → 300 |
| No rise of the base layers' share during an overload | Step 301 → 66, but a school line's violations of check 9 rose from 12 to 58 |
| That rise without its gain of 10% | Step 301 → 89 and 220 → 128. On the decline, thumbnails froze 9% longer and check 9 had 4 violations instead of 2. The most promising one |
| A gain of 5% throughout | Decline 269 → 111, step 220 → 242, and 18% more frozen main tiles on a steep decline |

Groups of 4 to 11 viewers [now get a fair share](ordinary-situations-break-promises.md#a-small-school-line-fills-or-falls-back).

## Base layers after a fall

Traces of the step and of a decline with a second fall showed five causes.

| Cause | Fix | By itself |
|---|---|---|
| After the cut, the dither granted tiles beyond the share, whose keyframes refilled the queue | Base layers have no dither for 1.5 s after a fall, and regain it within 2 s | Step: 12 → 0 of 24 runs fail |
| A slow decline keeps a queue of 20 ms, which passed for a longer route. That loop stopped limiting, and the others suspended tiles for 5 to 9 s to make room | A short queue without loss needs 4 s for that. A loop rejoins a limited fleet when the delay grows | Rejoining: 209 → 91 violations of check 9 in 36 runs |
| The loop that cut first adopted a share before the others had published theirs, and kept half of the right one for 4 s | It adopts the fleet's share again until the overload ends | The remaining 91 → 0 |
| One loop's measurement at a short queue was up to a quarter too low | Below 45 ms, only the fleet's share takes base layers | Slow decline: 39 → 6 in 72 runs |
| Reports after a silence counted that time, which halved a small group's capacity | The time is at most the measurement's | Five viewers: 34 in 24 runs before, 9 in 36 after |

The second and third are the suspensions of 6 s in [ordinary-situations-break-promises](ordinary-situations-break-promises.md). Simulated on paired unused seeds from 760001, against 4cab3940:

| Case | Seeds | Failed runs | Late downshifts | Check 9 |
|---|---|---|---|---|
| `collapse-below-base-layers` | 50 | 23 → 0 | 550 → 0 | 0 |
| 100 viewers decline to 1,000 kbps in 12 s, recover, and fall to 950 | 50 | 7 → 0 | 145 → 0 | 155 → 0 |
| `near-base-layers` | 100 | 10 → 4 | 10 → 0 | 21 → 9 |
| `far-below-base-layers` | 100 | 86 → 58 | 4,028 → 2,152 | **0 → 22** |
| Five viewers at a queue of 500 ms | 100 | 28 → 27 | 127 → 124 | 0 |

**Cost.** Tiles that do not fit are suspended for up to 10% longer. The new violations of `far-below-base-layers` are freezes of 0.2 to 0.4 s about 3 s after the fall, when the dither returns. They are [mostly fixed](ramp-freezes-returning-tiles.md).

**Failed attempts.** No dither at any time left a link of five viewers 42% used instead of 74%. A base share 5 or 10% higher during the pause traded suspensions for late downshifts. Ending the base layers' cut when the queue has drained, and cutting only at a growing queue, changed nothing.

**Test.** `TestBaseLayersFitAfterCollapseOfSharedLink`, and five tests in `providergroup/share_test.go`.
