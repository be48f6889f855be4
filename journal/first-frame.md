# What delays the first picture

## Problem

In `school-hour.yaml`, the first picture took 1.25 to 1.5 s at p99, against a bound of 1.5 s and a target of 1 s.

## The slowest joins

Each join of a simulated run (scale 2, seed 381003, shortened to 46 s) was split at the acknowledgement and the end of the DTLS handshake. Real processes at scale 4.8 showed the same three groups above 1 s, and answers that were 55 ms slower at the median and 155 ms at p90.

| Group | First picture | Cause |
|---|---|---|
| The 1% of sessions that the scenario makes discard their acknowledgement | 1.0 to 2.1 s | The Go client repeats its join at the first message after 0.5 s |
| Narrow links of any round trip | 1.0 to 1.5 s | The first keyframe had the layers of the default estimate, 2,500 kbps. It arrived too late or incomplete, and the next one came 500 ms later |
| Mobile links | 1.0 to 1.5 s | Seven round trips of 70 to 100 ms, one TCP retransmission, and 200 to 300 ms for a keyframe with all layers |

## Options

Simulation with packets, scale 2, with all arrivals within 21 s and no fault. Cells have seeds 1 and 2. "Others" omits the first group, and the sessions that waited for their publisher's own join.

| Option | p50, ms | p99, ms | p99 of the others, ms | Kept |
|---|---|---|---|---|
| Before | 488, 492 | 1,201, 1,268 | 1,166, 1,173 | |
| Request the keyframe with the subscription, two round trips earlier | 474, 476 | 1,190, 1,269 | 1,113, 1,066 | No |
| Also request the speaker's at the commit | 464, 468 | 1,167, 1,234 | 1,113, 1,093 | No |
| At most layer 1 until the link is measured | 458, 462 | 1,132, 1,262 | 1,024, 1,068 | No |
| **Base layers until the link is measured** | 434, 438 | 1,113, 1,198 | 957, 997 | No |
| That, and the request with the subscription | 419, 426 | 1,111, 1,113 | 965, 1,017 | No |
| **Base layers, and an urgent first upshift** | 440, 445 | 1,106, 1,210 | 981, 991 | No |
| That, and probes before the first media | 454, 456 | 1,140, 1,192 | 1,034, 983 | No |
| That, and DTLS False Start instead of the probes | 435, 429 | 1,102, 1,156 | 963, 990 | No |

The base layer alone changed neither the enhancement ratio nor the rendered rate by more than 0.3%. Its cost is a main tile of 180p for about 0.5 s, which would be 1 to 1.5 s without the urgent upshift.

Screens, and cameras with a slow keyframe in the last 10 s, keep the old start. Their upshift can take seconds, and in one of 80 seeds of `TestNewcomerFitsItsLinkDespiteExpensiveKeyframes` it met a link that had fallen meanwhile. The table predates that exception. [Real processes](early-successors.md#real-processes) had 1.14 to 1.23 s at p99.

In the test case `three-large-meetings`, the smooth share over 16 seeds fell from 0.993 to 0.979. The sessions examined had only the last 0.0 to 0.4 s before the collapse scored for enhancement layers.

I had expected most from the round trips. But in a storm, other newcomers already cause a keyframe every 500 ms, so an earlier request rarely gives an earlier keyframe. False Start (RFC 7918) sends media directly behind the forwarder's Finished and gains 5 to 15 ms. It was never run against a browser; `first-frame-false-start.patch` has it.

## With the simplified congestion controller

The start at the base layer was first held back because it broke check 10 in `steep-decline-below-base-layers`. That case now passes 8 of 8 seeds with it, and 7 without. So it ran again, with two variants.

"School" is `school-hour.yaml` at scale 1 for 30 s, with all arrivals within 24 s and no fault. Each row is the mean difference from the unchanged code over 6 paired seeds, with its standard error. The unchanged code has a p50 of 482 ms, a p99 of 1,260 to 1,320 ms and 99.7 to 99.8% of smooth sessions.

| Until the link is measured | Seeds | p50, ms | p99, ms | Smooth, percentage points |
|---|---|---|---|---|
| Base layers, and an urgent first upshift | 11 to 16 | -43 ± 2 | -100 ± 12 | **-0.15 ± 0.02** |
| Base layers | 11 to 16 | -53 ± 2 | -79 ± 9 | -0.09 ± 0.09 |
| At most layer 1 | 11 to 16 | -33 ± 2 | -86 ± 13 | -0.04 ± 0.06 |
| The same, on seeds that did not select it | 21 to 26 | -31 ± 2 | -106 ± 26 | -0.03 ± 0.06 |

With the first row, mobile links had 11 instead of 3 sessions with too many freezes of the main tile. On `home-population.yaml`, the first row gains 20 ± 24 ms at p99, and the last 40 ± 17 ms with -0.2 ± 0.2 points of smooth sessions. On a link of 600 to 900 kbps, the limit at layer 1 lowers the p99 from about 1,200 to 780 ms.

**No variant is merged.** The first lowers the smooth share, and fails `three-large-meetings` on 5 of 16 seeds instead of 1. The limit at layer 1 is the best trade-off, but fails that case on 7 of 16, among them the default seed (96.7% smooth, against a bound of 97%). It passes every other existing simulator test. School seed 25 also had one violation of check 9 with it, a suspension of 300 ms on a mobile link, which was not diagnosed. `first-frame-startup-layer.patch` has that variant, and 424c41b4 has the patch of the first.

In `three-large-meetings`, the additional failures of the first variant were nearly all for a low enhancement ratio. I had guessed a late upshift, but on a failing seed 87 of 88 viewers had the top layer within 1.3 s of their admission. The cause is open. The next step is to compare the keyframes just before the collapse, when the last newcomers' first scored pictures are captured.

## What remains

**The target is missed.** The first group is as large as the tail, so it decides the p99. A faster repetition in the Go client would meet the target, and was not made: TCP loses no acknowledgement, so no browser would gain. For mobile links, the next idea is a join within the WebSocket upgrade, which saves a round trip and two of the segments whose loss costs 300 ms.

## The limit at layer 1, on the final estimator

The patch ran again on 4a9effbf. `three-large-meetings` still fails with 3 of 90 sessions for a low enhancement ratio, and the known bug `few-viewers-stay-frozen` shows as a suspension of 12 s that its test does not expect. It stays out.

On an unloaded cluster of real processes (950 joins, one run), the medians of the three steps are below. The wait for a keyframe is the largest on fast links. A replay from before the member's admission would remove it, but would show a newcomer pictures from before it was let in.

| Link | Acknowledgement | Handshake | Keyframe | Over 1 s |
|---|---|---|---|---|
| Fiber | 109 ms | 58 ms | 158 ms | 0 of 255 |
| Cable | 196 ms | 100 ms | 185 ms | 3 of 387 |
| DSL | 248 ms | 138 ms | 212 ms | 0 of 118 |
| Mobile | 413 ms | 192 ms | 235 ms | 22 of 86 |
| Discarded acknowledgement | 863 ms | 123 ms | 137 ms | 7 of 9 |

The next idea is to send the SDP answer before the commit. The handshake would then overlap the commit's 50 to 140 ms; the forwarder already holds media until it. That changes the protocol and both clients.
