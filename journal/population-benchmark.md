# The population benchmark

**Problem.** The congestion controller had gained one rule per failing seed. The score could not say whether a rule helps: its exclusions hide over half of the frozen time, and one late downshift fails a run. The link emulator also had errors in both directions.

All figures are simulations. Errors are standard errors over seeds.

## The emulator

| Defect | Repair |
|---|---|
| A queued packet kept the departure time of the rate at which it was offered. That prolonged freezes after a recovery, and drained a full queue at the old rate after a collapse | The link knows its schedule, and integrates over the coming rates. It still returns the delivery time at once, so it needs no timer per packet |
| `queue_ms` shrinks the buffer with the rate | `base_rate_queue_ms` is fixed in bytes. Redefining `queue_ms` was rejected: a class of 300 Mbps and 50 ms would have a queue of 50 s at 300 kbps, and no scenario would test shallow queues any more |
| Overlapping downloads were one flow, while the score divided the link by their number | One flow each |
| Only Reno, no upload, no aggregation, no active queue management | CUBIC with HyStart, `direction: uplink`, `aggregation_ms`, CoDel |

The first version kept the whole backlog when a `queue_ms` queue shrank. A queue of 50 ms then held about 3 s, and `TestSlowDownshiftsBesideDownloadAreRare` counted 107 slow downshifts, of 74 allowed. That contradicts the key's definition, so the queue now drops the excess. The test passes unchanged.

Linux keeps the backlog, so that is the easier case, and the 107 are a real result of the controller.

**The baseline overstates downloads and uploads.** TCP flows still ignore random loss. In a later comparison at 8 Mbps with a queue of 600 ms, the emulated delay was 400 to 540 ms at any loss. With Linux's CUBIC it was about 500 ms without loss, 67 to 217 ms at 0.05%, and 22 ms at 0.5%. Most deep links of the population have such loss. Let the flows react to it and repeat the baseline before tuning a rule for downloads.

Flow queueing is missing, because a packet's departure would depend on later arrivals. The frequency of uploads, the aggregation delays and the share of CoDel are assumptions.

## The baseline

Commit a28102d with the checker's change of 5c56b56. Its `congestion`, `providergroup`, `allocation` and `keyframe` packages are those of 1bae2d4. `scenarios/home-population.yaml`, seeds 8810001 to 8810100. The control appends this line to the scenario, so that each viewer requests one base layer:

```yaml
layouts: {speaker_only: &base {main_max_layer: 0, thumbnail_count: 0}, speaker_with_strip: *base, phone: *base, gallery_9: *base}
```

| Link class | Main frozen, s/h | Control | Avoidable | Thumbnails frozen, s/h | Missing audio, s/h | Main kbps | Late down, % | Late up, % |
|---|---|---|---|---|---|---|---|---|
| All | 12.61 ± 1.13 | 7.12 ± 0.78 | 5.49 ± 0.83 | 31.7 ± 1.7 | 23.6 ± 1.4 | 949.5 ± 3.3 | 5.0 ± 0.4 | 7.2 ± 0.4 |
| fiber | 3.5 | 1.6 | 1.9 ± 0.7 | 1.6 | 3.0 | 968 | | |
| cable | 4.4 | 2.0 | 2.4 ± 1.0 | 1.7 | 7.5 | 972 | | |
| cable_codel | 3.9 | 1.9 | 2.1 ± 0.9 | 1.4 | 3.2 | 962 | | |
| dsl | 20.4 | 16.3 | 4.1 ± 0.9 | 16.7 | 63.2 | 959 | 0 | 12.7 |
| fixed_wireless | 19.2 | 13.1 | 6.1 ± 1.6 | 18.8 | 81.4 | 948 | 6.1 | 5.1 |
| weak_wifi | 14.7 | 4.7 | 10.1 ± 1.0 | 40.8 | 18.6 | 933 | 4.0 | 8.6 |
| mobile | 63.2 | 24.5 | 38.8 ± 1.6 | 228 | 88.3 | 844 | 4.8 | 6.1 |
| policed | 7.3 | 1.2 | 6.1 ± 1.3 | 4.5 | 1.5 | 880 | 5.3 | 7.3 |
| narrow | 142 | 137 | 5 ± 5 | 1,975 | 172 | 202 | 46 | 26 |
| satellite | 125 | 138 | −13 ± 6 | 85.8 | 84.9 | 912 | | |

Of 3,270 downshifts, 164 were late: 117 beside a download with a queue of over 400 ms, 11 beside another download, 1 during loss on a source's uplink, and 35 without any of these. Check 9 had 13 violations. Two runs of the control broke check 6. In the one examined, a single policed viewer among seven clean sessions received 9% repair.

Frozen time by the circumstance at each 100 ms, in the first 16 seeds:

| Circumstance | Main tile | Thumbnails |
|---|---|---|
| The viewer's download holds a queue of over 380 ms | 36% | 14% |
| The source's upload does | 22% | 11% |
| Within 3 s of a reduction | 17% | 4% |
| Other downloads and uploads | 8% | 2% |
| The source is on a satellite link | 4% | 1% |
| The tile does not fit the link | 3% | 62% |
| The source's downlink is congested | 2% | 1% |
| Within 3 s of a recovery | 1% | 3% |
| Other; the longest are joins over satellite | 6% | 2% |

So halving the thumbnails' frozen time needs a rate below the base layer. No rule of the estimator can do it. On fiber nearly all frozen time must come from the publishers' links, and every other class has that part too.

## Changes, each alone

A seed takes about 20 s, so changes were first screened on 12 seeds of a variant with 72% weak Wi-Fi, mobile, policed and narrow links, and no uploads. Its baseline is 26.7 s/h for main tiles and 93.5 for thumbnails. Bold differences exceed two standard errors.

| Change | Main frozen | Thumbnails frozen | Late down, points | Late up, points | Decision |
|---|---|---|---|---|---|
| Suspend on a stall only if feedback is silent too | +0.07 ± 0.76 | +0.3 ± 0.4 | +0.4 ± 0.4 | +0.2 ± 0.8 | No gain. A trace had suggested 400 ms per collapse |
| A rise of the estimate needs two samples | −0.01 ± 0.42 | **+2.0 ± 0.4** | +0.5 ± 0.4 | **+1.7 ± 0.4** | Rejected, although check 12 fell by 31% |
| No enhancement layer in a download's queue of over 270 ms | **−1.32 ± 0.40** | +0.3 ± 0.4 | +0.5 ± 0.5 | +0.4 ± 0.8 | See below |
| Delete `briefFall` | −0.03 ± 0.55 | **+1.5 ± 0.4** | −0.1 ± 0.5 | +0.2 ± 0.9 | The rule stays |
| Delete the limit while a foreign queue is undecided | +0.38 ± 0.32 | +0.2 ± 0.2 | **+0.7 ± 0.3** | +1.0 ± 0.9 | The rule stays |
| Delete `longQueuePacingShare` | +0.77 ± 0.43 | +0.5 ± 0.4 | +0.4 ± 0.4 | −0.3 ± 0.7 | Undecided |
| Delete the keeping of base layers above the estimate | +0.06 ± 0.73 | +0.5 ± 0.3 | +0.7 ± 0.4 | −0.5 ± 0.9 | Undecided |
| Delete `variation` | −0.03 ± 0.03 | 0.0 ± 0.0 | 0 | +0.1 ± 0.1 | It hardly ever applies here. It is for recorded mobile traces, which the population lacks |
| Delete the probe for an unexplained delay | −0.55 ± 0.51 | 0.0 ± 0.3 | +0.3 ± 0.5 | +0.1 ± 0.9 | See below |

On the baseline's 100 seeds of the population:

| Change | Main frozen | Thumbnails frozen | Missing audio | Main kbps | Late down, points | Late up, points |
|---|---|---|---|---|---|---|
| No enhancement layer in a download's queue of over 270 ms | **−0.83 ± 0.23** | −0.02 ± 0.12 | −0.02 ± 0.09 | **−0.53 ± 0.19** | 0.0 ± 0.2 | −0.2 ± 0.4 |
| Delete the probe for an unexplained delay | −0.26 ± 0.23 | +0.04 ± 0.11 | **−0.52 ± 0.19** | +0.16 ± 0.14 | −0.2 ± 0.2 | −0.5 ± 0.4 |

The first is `if c.isContended(now) && c.delay.queueDelay > restartDelay { keep, raise = 0, 0 }` in `GetLimits`. It removes 15% of the avoidable time for 0.06% of the rate. A rule must worsen no figure, so it was not adopted. A higher threshold was not tried.

The deletion of `hasUnexplainedDelay` worsens no figure, but fails four tests of few viewers on a shared link that pass with the rule: `round-trip-fairness` (check 9), `far-below-base-layers` (check 12), `five-viewers-fit-in-time` and `bursts-end-limit`. So it stays. The population has no shared link, and cannot justify a deletion alone.
