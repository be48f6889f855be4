# Recovery after an uplink limit

This continues [the first attempts](screens-and-layers.md#after-an-uplink-limit). Chromium 156 and Firefox ESR 153 ran on two VMs of 8 AMD EPYC cores, with 3 or 4 deployments each and load averages of 11 to 50. The limit is `tbf rate 300kbit burst 6000 latency 200ms`. Rounds end it in turn by raising the rate and by deleting the qdisc, which drops its queue. Every 200 ms, a timeline recorded the estimate, the limits, the sent rate, the queue, its drops and the viewer's freezes. Frozen time counts from 6 s after the limit starts until it ends.

## Why rounds were slow

The client could raise the estimate only by requesting a probe, and Chromium drops that request in two states (`GetBandwidthLimitedCause` in libwebrtc):

- The delay is changing, also while a queue drains.
- The loss-based estimate limits. It then refuses to rise while the average loss of 15 observations exceeds its inherent loss, so a few dropped packets block it for about 4 s.

In the slow timelines the queue was empty, yet the estimate stayed near 200 kbps below a maximum of 300. The client counted each such trial as failed, which cost 1.25 s, up to twice in a row. A dropped probe after a trial cost a further hold and trial.

`x-google-min-bitrate` raises both the delay-based and the loss-based estimate in any state. It had been rejected because nothing backs off under it. It needs to last only one observation, though: the estimate stays when it is removed after 375 ms. A slot that receives video is not disturbed by the changed `fmtp` line: 1,071 frames, no keyframe and no freeze in two rounds.

## Attempts

| Policy | Rounds | Over 5 s | Longest | Frozen under the limit |
|---|---|---|---|---|
| Probes only, the rate is raised | 51 | 0 | 4.3 s | 0.2% of 646 s, both endings |
| Probes only, the qdisc is deleted | 52 | 4 | 6.3 s | |
| A minimum at each trial, then one of 1,200 kbps | 21 | 0 | 4.7 s | 1.4% of 105 s. Trials built a standing queue |
| The same, with a step of twice the trial's rate between them | 20 | 0 | 4.0 s | 1.2% of 95 s |
| Two trials with minimums, of 1.4 or 1.5 and then 1.2 or 1.25 times the estimate; four variants of the hold | 32 | 2, and one of 5.0 s | 6.1 s | 4.1% of 418 s. From about 315 kbps the encoder adds 360p, whose keyframe overflows the queue |
| A minimum only while the round trip shows no queue; after a dropped probe it doubles. At once in a trial, or after 375 ms | 40 | 1 | 5.3 s | 0.4% at once, 1.6% delayed. Earlier loss lowered the estimate to 0.81 of a trial's rate, which counted as a failure |
| A trial fails only below 0.75 of its rate | 48 | 0 | 4.6 s | 2.0% of 377 s. Real backoffs to 0.77 passed |
| That share, and the doubling, only after a NACK | 88 | 0 | 4.6 s | 0.8% of 692 s, mostly from a first trial that passed below the link's rate |
| A first trial is confirmed by a second; the doubling starts sooner | 87 | 3 | 7.7 s | 0.7% of 684 s. A trial at 0.85 of the failed rate passed. Twice, probes were blocked without a NACK, presumably by lost padding |
| A trial has 0.95 to 1.1 times the failed rate, and fails below 0.8 without a NACK | 52 | 1 | 6.0 s | 0.3% of 399 s. Again blocked without a NACK |
| The minimum also doubles without a NACK, after 625 ms (in use) | 42 | 0 | 3.9 s | 0.3% of 209 s |

The mean estimate under the limit was 220 to 232 kbps in all of them.

The test itself then ran 48 rounds of each ending with the policy in use: 1.2 to 3.6 s with a raised rate, and 1.4 to 3.2 s with a deleted qdisc. In the 3 to 5 s before the ending, one of the 96 rounds froze, for 0.4 s.

The freezes that remain last 0.2 to 0.4 s, and follow a trial that starts the 360p layer. One lasting limit of 57 s each compared other links:

| Link | Frozen with probes only | Frozen now |
|---|---|---|
| 300 kbps, a burst of 1,600 bytes | 0.9 s | 0 |
| 300 kbps, `latency 10ms` | 1.3 s | 0 |
| 600 kbps | 0 | 0 |

Timers of a hidden tab can be throttled to 1 s, which would stretch a minimum. The client then sets none, and recovers by probes only. Only a unit test covers that. Neither a long round trip nor a jittery link was measured: jitter above 50 ms looks like a queue, and delays the recovery.

## Firefox

`ProbeController::OnMaxTotalAllocatedBitrate` probes at twice the estimate, and goes on doubling, if the sender's total maximum changes while it is application-limited. A script in the page provoked that whenever the top layer had sent nothing for 1.5 s: it deactivated the upper encodings and lowered the base layer's `maxBitrate` for 1.2 s, then restored both.

| Base layer meanwhile | 720p after | Frozen under the limit |
|---|---|---|
| No intervention (in use) | 27.3, 27.6 and 27.8 s | 7.5 of 50 s |
| 50 kbps | 1.9, 2.3, 3.7, 3.7, 6.2 and 6.5 s | 7.2 of 115 s |
| 100 kbps | 6.0, 6.1 and 6.5 s | 3.0 of 40 s |

The trigger works, and froze no more than Firefox does by itself, but is not in the client. It missed 5 s in a third of the rounds, and while the limit lasted the video had only about 30 to 100 kbps. On a link that carries 360p but not 720p, it would interrupt that layer every 2.7 s. A usable version would act only while the base layer alone is sent, and needs a test on such links.
