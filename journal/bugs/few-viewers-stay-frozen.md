# few-viewers-stay-frozen

**Mostly fixed.** Found by the model tester `t-media`.

**How it showed.** Five viewers share a link that falls to 1,500 kbps, of which their base layers and audio need 77%. They were frozen for 32 to 87% of the time. A first fix, no probes under a fair share, left 4 to 13%. 334e8e1 has 7 to 32%.

| Cause | Fix |
|---|---|
| A viewer whose cut did not drain the queue took the others' media for a download, and returned to half of the link | That time does not run while the viewers with the same delay could fill the link. An overflow, or a queue that had drained, allows another cut |
| A viewer that is served last waits about 20 ms behind the others, so its queue never counted as drained | At such a queue, 25 ms is drained |
| Probes filled the queue, and a noisy capacity ended the limit | Only a trial of padding raises it |
| A viewer that lost nearly everything waited 400 ms to rule out a download, and then sent its old layer until the keyframe | It cuts at once, and the tile pauses |
| After loss, five viewers counted as twelve or more and got a fair share | The count is at most the congested members |
| A member that missed two short episodes jumped from the share to its whole demand | It needs a trial first |
| With every member at its base layers, nobody counted as following the share, so the group found any share sustainable | They count for a rise |

**Result** in the simulator, on 24 unused seeds from 2000, before and after:

| Viewers, queue | Mean frozen time | Worst seed | Runs with a late downshift |
|---|---|---|---|
| 3, 250 ms | 15.6%, 0 | 26%, 0 | 10, 4 |
| 5, 100 ms | 7.8%, 1.8% | 40%, 17% | 5, 4 |
| 5, 250 ms | 8.7%, 0.1% | 44%, 1.9% | 12, 2 |
| 5, 500 ms | 4.3%, 0 | 35%, 0 | 6, 4 |
| 9, 250 ms | 1.8%, 0.3% | 4.6%, 1.1% | 15, 4 |
| 15, 250 ms | 2.0%, 0 | 4.3%, 0 | 18, 11 |

`five-viewers-after-collapse-and-recovery` failed on 22 of 72 seeds and `suspension-without-audio` on 14 of 48. Both now fail on none of them. Real processes were not run.

**Cost.** Ten distant viewers who start downloads together keep 91.1% of their enhancement layers instead of 92.4%.

**Still open.** Each trial starts at the limit that the previous one reached, so the limit creeps up to a layer that exceeds the link by a few percent. A short queue then overflows. At 100 ms, 2 of the 24 runs also break check 9, against 1 before.

| Failed attempt | Result |
|---|---|
| Denying repairs | More freezes |
| No proactive copies | No effect |
| A fair share from three viewers on | 1 to 3% frozen, without the last two fixes |
| Every trial starts at the allocated rate | Halves the freezes at 100 ms, but two other cases miss their enhancement ratio or recovery time on 1 to 2 of 24 seeds |
| A cut at any loss in a common queue | A longer route with 3% loss costs 7% of the enhancement layers |

**Test.** `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers`. The open part: `short-queue-rate`.

## A link below the base layers

Every earlier test had one tile per viewer. With several, three real browsers behind one `tbf` of 1,200 kbps decoded almost nothing. The backoff limited only enhancement layers, and 6215bb73 had deleted the ceiling, the only limit of base layers at a queue that others fill. The backoff now limits them too, once loss has lasted below its limit.

Frozen share of main tiles in the simulator, seeds 1 to 5, with a 200 ms queue that falls to the given rate after 10 of 40 s:

| Members, kbps each | With the ceiling | Without it | Now |
|---|---|---|---|
| 4, 300 | 31 to 43% | 53 to 56% | Up to 1.4% |
| 4, 400 | 2 to 9% | 50 to 54% | 0 |
| 6, 400 | 18 to 53% | 65 to 67% | Up to 0.2% |
| 6, 660 | 2 to 6% | 63 to 65% | Up to 1.2% |

The link is then only 51 to 84% used, and in the last row thumbnails that fit are suspended for 2 to 10% of the time. A queue of 30 ms still drops a third of the bytes; the likely cause is that it is too short to count as shared. `TestFewViewersKeepMainTilesOnLinkBelowTheirBaseLayers` has both queues.

That left the real browsers frozen: their group found no common queue, so each took the others for a download and claimed half of the link. Loss beyond repair beside a supposed download now starts the same limit. With provider groups disabled, the simulator's frozen share falls from 45-66% to 3-51%. In one real run of 24 s, drops fell from about 260 to 20 per second and the audio became clean, but one browser got five tiles and two got none. Untested guess: `oneTileKbps` is below one tile with two speakers, and the first browser's queue postpones the others' trials. Why the group missed the queue is open.

**State at 3360fe69.** Five viewers whose base layers and audio need 77% of a shared link with a 100 ms queue are frozen or suspended at times. If their base layers exceed a link with a 30 ms queue, main tiles freeze for about a fifth of the time. If no provider group recognizes such a link, they freeze for 3 to 50% at 200 ms too, and of three real browsers only one regained video. Simulated on 24 seeds from 8840001, `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers` has 5 of 24 runs, frozen for 0.6% of the time.

**Later.** Groups of 4 to 11 viewers [now get a fair share](ordinary-situations-break-promises.md#a-small-school-line-fills-or-falls-back), and `short-queue` has a late downshift in 2 of 120 seeds. The queue of 30 ms and links without a group remain.

## Three viewers, and a queue of 30 ms

Figures are simulated, on 100 paired unused seeds from 760001, against 4cab3940.

| Case | Cause | Fix | Result |
|---|---|---|---|
| Three viewers with three tiles each | Their backoff limited base layers only after a second run of loss, 1 s after the fall | It does so after 400 ms of loss beyond repair, if the members' layers exceed the link | Failed runs 38 → 0, late downshifts 80 → 0 |
| Five viewers | The dither granted a second tile to all of them | [No dither after a fall](shared-link-late-downshift.md#base-layers-after-a-fall) | Failed runs 21 → 3; 11 of 96 on other seeds |
| A queue of 30 ms | It drops bursts before a report's least delay reaches 15 ms, so the group's ramp continued into 40% of loss | A limited member with loss and 7.5 ms of delay counts as congested | Main tiles frozen for 7.8 → 2.5% of the time |

**Failed attempts.** Limiting base layers at the first such loss emptied the link before a group of five had measured it: 59 instead of 0 late downshifts in 48 runs. Counting delay that jitter explains froze 1.4% of the time at 30 ms, but delayed the recovery of lossy links from 3.8 to 6.7 s.

**Test.** `TestFewViewersKeepMainTilesOnLinkBelowTheirBaseLayers`. Its four fixed seeds judge only freezes, while a fifth of all seeds had late downshifts. It now also bounds the failed runs of 32 seeds, as `short-queue`, `fifteen-viewers-fit-in-time` and `freezes-are-brief` do for theirs. Outside those seeds, the first two also break check 12 in 1 of 96 runs each.

**One controller for groups of any size** was tried: a fair share from two congested viewers, and no backoff, so that the group's ramp is the only padding trial. Simulated on 100 paired unused seeds from 850001, every small shared link got worse. It was not kept.

| Case | Unchanged | Groups from two | And no backoff | No backoff alone |
|---|---|---|---|---|
| Three viewers with three tiles each: late downshifts | 0 | 148 | 131 | 299 |
| Three viewers with one tile each: late downshifts | 3 | 42 | 40 | 160 |
| Five viewers at a queue of 500 ms: late downshifts | 90 | 114 | 148 | 216 |

Beside simultaneous downloads on separate links, the enhancement ratio rose from 0.75 to 0.78, but main tiles froze for 116 instead of 101 s per hour.
