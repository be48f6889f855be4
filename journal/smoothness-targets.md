# The targets for freezes and shifts

**Problem.** After [the deletion of rules](rule-ablation.md), upshifts under jitter and missing audio were worse than in 1bae2d4, and three of five [ordinary situations](ordinary-situations.md) failed.

Figures are simulations on AMD EPYC VMs unless stated, as paired differences with standard errors. Each variant was a switch in a scratch build, and is not in the history. The screening scenarios have 12 to 150 members and last up to 50 s.

## Upshifts under jitter

A probe lasted 30 ms at the old estimate: 1.7 kB at 450 kbps. Under 25 ms of jitter that proves a rise of about a third, so an upshift took several probes, and its first step used up a keyframe. Of 10 upshifts per run at a round trip of 150 ms, 7.3 were late, and 6.3 in 1bae2d4.

| Variant, 16 to 20 seeds | Late upshifts | Other effects | Decision |
|---|---|---|---|
| The deleted rule: longer and rarer probes | −1.0 ± 0.4 | 1.4 points fewer smooth sessions on a shared link | Rejected |
| Longer probes on every link | −1.9 ± 0.5 | The same | Rejected |
| Longer probes only without a shared queue | −2.5 ± 0.5 | False suspensions −0.35 ± 0.1 per run | Adopted |
| Also sized by the upper bound while no queue stands | −3.8 ± 0.4 in total | Stepping links: −1.0 ± 0.4 of 3.3 | Adopted |
| Instead a larger follow-up, or more frequent probes | −3.9 ± 0.4, −3.2 ± 0.5 | No gain on stepping links | Rejected |
| The deleted gradual fall within the noise | None | Fewer late downshifts behind token buckets in one screening, not in the next | Rejected |

On 24 unused seeds, 37% of those upshifts are late.

A false fall in a transport's first seconds also set a bound that withheld a tile for 2 s. The jitter was still estimated at 2.5 ms instead of 4. Without a queue, such a bound now gets a margin of 30%. On nearly full links, thumbnails freeze 2.0 ± 0.8 s/h less, of 2.6. On stepping mobile links, main tiles froze 2.5 ± 0.9 s/h more, of 28: one of about 100 comparisons, and not confirmed by the population's time after a reduction. The rate of `nearly-full-link-with-jitter` did not change.

## Beside a download

Half of the missing audio waits in a download's queue. TCP's window drains at the rate that the media leaves, so fewer layers shorten that wait. The screening has stepping mobile and Wi-Fi links with downloads, 26 seeds.

| Variant | Gain | Cost | Decision |
|---|---|---|---|
| Above a queue of 400 ms keep one tile, and above 270 ms add none | Main tile −14 ± 3 of 210 s/h; check 12 −1.8 ± 0.3 of 3.0 per run | None measured | Adopted |
| Above 120 ms add no enhancement layer | Audio −9.7 ± 4 of 208 s/h; reversals −25 to −43%; late downshifts on halved links −20% | Late upshifts +1.3 ± 0.5 of 5.7 | Adopted for the audio |
| Above 180 ms keep none | Audio −3%, main tile −4% | Rate −1%, more reversals | Rejected |
| A share of 45% instead of 50% | Main tile −3 to −8% on narrow links | Twice the late downshifts there | Rejected |
| A contention of 8 s | Smoother behind policers | Audio +3% | Rejected |
| Redundant audio | | Audio +5 to 9%, three times the late downshifts on halved links | Rejected |
| No probes in its queue | Audio −2% on narrow links | Main tile +3 to 5% there | Rejected |

The rule that a shallow queue must be empty for 1 s to end a contention had cost `busy-households.yaml` its share of timely upshifts: 78%, against a limit of 80%. A backoff empties only a queue below the round trip, so the rule now applies only there. In a smaller copy of that scenario, late upshifts fell from 14.1 to 4.8 of 43 per run, with no change behind policers. The full scenario was not run again.

The earlier rise of missing audio, +1.24 ± 0.47 s/h on seeds from 8830001, was not traced in full. On 24 of those seeds it was −0.2 ± 0.4. Single seeds differ by up to 10 s/h through one speaker's upload, which a whole class hears.

## A school's line

The group entered only when the queue of 100 ms overflowed. It took the first delay on which the members agreed, often 50 ms, and waited for 25% and 15 ms more. It now also counts three rises of the delay from the start of the congestion.

| Variant, 18 seeds | Result |
|---|---|
| Before | 83.5% smooth, main tile frozen for 7.5 s/h, 0.4 violations of check 9 per run |
| Three rises, a looser confirmation, and a lower share while screens are shared | 96.5%, 0.7 s/h, none |
| Three rises alone (adopted) | No figure differs from that by two standard errors. A declining link had +0.46 ± 0.3 violations of check 9 per run |
| With the looser confirmation | Simultaneous downloads on separate lines pass for one queue, which froze tiles in a test. It is in 634b0dd4 |
| No cut while layers are switching | No gain |

**A change of the scorer.** `shared_link_utilization` omitted screens, although the demand includes them. It showed 0.45 in seconds in which the link was 91% full. A screen's pictures now count at their mean size. That raises the school line's figure by about 0.025.

## Result

`home-population.yaml`, unused seeds 8850001 to 8850100, at 4f099117. The baseline is that of [the capacity bound](capacity-bound.md), with the controller of 1bae2d4.

| Target | Baseline | Now | State |
|---|---|---|---|
| Half the main tile's avoidable frozen time | 8.85 s/h in total | 6.05 (−2.8 ± 0.8) | Missed: −42%, with the 2.21 s/h of one base layer from seeds 8830001 on |
| Half the thumbnails' frozen time | 26.6 s/h | 26.5 (−0.07 ± 0.1) | Missed |
| Audio no worse | 10.2 s/h | 10.0 (−0.23 ± 0.2) | Reached |
| Rendered rate no worse | 953.6 kbps | 952.9 (−0.7 ± 0.5) | Reached within the error |
| 98% of upshifts within 2 s | 94.4% | 96.9% of 3,981 | Missed |
| No violation of check 12 | 60 | 15 | Missed |
| 1 late downshift in 1,000 | 148 of 3,218 | 174, of which 3 are [proven impossible](impossible-downshifts.md) | Missed, and worse by 0.26 ± 0.1 per run |
| Half of 193 constants | 193 | 164 | Missed |

| Missed target | Three measured approaches | Bottleneck | Next idea |
|---|---|---|---|
| Main tile | Fewer layers for a distant publisher; yielding to a download's queue; [the main tile first in a collapse](capacity-bound.md#other-changes-each-alone) | 2.1 s/h follow a reduction, before feedback; 2.0 are a download's queue; 0.9 a speaker's upload | More frequent feedback on unstable links |
| Thumbnails | [Three policies of a reduced frame rate](reduced-frame-rate.md) | 22.4 s/h are tiles that do not fit the link | Temporal layers on demand, or a smaller base layer |
| Upshifts | The capacity bound; an overload that ends at a proven recovery; larger probes | The next keyframe can be 1.5 s away | Spend the keyframe budget first on viewers at the base layer |
| Check 12 | The capacity bound; the lowest estimate behind policers; yielding to a long queue | A download on a lossy link builds little queue, so it goes undetected | Use the loss rate to bound the fair share |
| Late downshifts | A share of 45%; no enhancement above 180 ms; pacing at the layers' rate | 108 are beside a download with a queue of over 400 ms. 54 have no download, against 36 in the baseline, and that rise is not traced | Trace those 54, starting with the deleted late state. Then widen the proof |
| Constants | [Deleting, replacing and merging](rule-ablation.md#approaches) | Nearly each rule decides a test of one link type | One trial for the bound and the backoff |

## The five situations

Real processes with the controller of 4f099117, seed 8850001, one run each on 4 cores of a shared VM.

| Scenario | Result |
|---|---|
| `lively-galleries.yaml`, `relayed-assembly.yaml`, `random-links-kills.yaml` | Pass. About half of the last one's simulated runs failed before, so one pass shows no fix |
| `school-line.yaml` | No violation, but it fails with 92.3% smooth sessions and a utilization of 0.77 |
| `halved-narrow-links.yaml` | Fails: 7 of 428 downshifts are late, all beside a download, and one breaks check 12 |
| `provider-collapse.yaml` | No complete run since e008e225, where it passed |

Simulated on 8 unused seeds, `school-line.yaml` passes 5 times, with 96.8% smooth sessions, a utilization of 0.80 and one violation of check 9. The sessions that were not smooth in traced runs lacked enhancement layers during the first cut. `halved-narrow-links.yaml` fails by repairs that a download's queue makes late. `random-links-kills.yaml` can fail where a failover interrupts a downshift. No change here addresses the latter.

## Evidence for the deliverables

| Deliverable | Test or record |
|---|---|
| Population figures and the emulator | `TestPopulationCountsSuspensionsAndExcludedTimeByLinkClass`, `link/queue_test.go`, `TestUploadFillsOnlyTheUplinkQueue`, [the comparison with Linux](link-emulator-validation.md) |
| Late screens | [`moving_screen.test.js`](moving-screens.md), for the video mode only |
| One lossy publisher; token buckets | `TestLateRepairsLowerTheDemandOfADistantPublisher`; `TestLayerAboveTheSustainedRateIsAddedOnlyAfterARise` |
| A lower frame rate in place of a suspension | `TestTileThatDoesNotFitGetsTheLowestTemporalLayer`, `frame_rate.test.js` |
| Degradation in one order, and the reserve | `TestPreemptibleTransportsDegradeInOrderWithTeachersLast`, `TestSurvivorCarriesMembersBeyondTheReserve`, `TestBaseReserveCoversTheToleratedFailures` |
| Check 12 | `TestSentLayersThatExceedTheLinkAreReported` |
