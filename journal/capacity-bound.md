# The capacity bound, and what else reduces freezes

**Problem.** The controller added layers on the evidence of bursts, which jitter and token buckets falsify ([check 12](bugs/sent-layers-exceed-link.md)). A separate detector for token buckets delayed upshifts on every link that recovered within 1 s of an overload.

All figures are simulations, with standard errors over paired seeds.

## Result

`home-population.yaml`, on the unused seeds 8820001 to 8820100. The baseline is 74a95be, whose controller is that of 1bae2d4, with [the emulator's fix](bugs/emulated-tcp-ignores-loss.md). That fix alone lowers the main tile's frozen time from 12.6 to 7.8 s/h on seeds 8810001 to 8810100, which served for diagnosis. The new version also has the batching of services.

| Figure | Baseline | c3a84b9 | Difference | Target |
|---|---|---|---|---|
| Main tile frozen, s/h | 8.47 | 6.47 | −2.00 ± 0.51 | |
| Less the baseline's 2.66 with one base layer | 5.81 | 3.81 | −34% | −50%: missed |
| Thumbnails frozen, s/h | 25.0 | 24.9 | −0.17 ± 0.10 | −50%: missed |
| Missing audio, s/h | 9.73 | 9.70 | −0.03 ± 0.15 | No worse |
| Rendered rate, kbps | 954.1 | 952.7 | −1.45 ± 0.47 | No worse: missed by 0.15% |
| Late downshifts | 5.19% | 5.46% | +0.27 ± 0.31 | 0.1%: missed |
| Late upshifts | 5.55% | 3.14% | −2.41 ± 0.39 | 2%: missed |
| Violations of check 12, in 3,354 downshifts | 74 | 34, all beside a download | | 0: missed |
| Constants in `congestion` and `providergroup` | 193 | 194 | | Half: missed |

## Frozen time by cause

| Main tile, s/h | Before | After | Change, or what remains |
|---|---|---|---|
| After a reduction | 2.33 | 2.24 | About 230 ms of sending precede the first feedback. From 2,050 to 450 kbps, that is a queue of 1 s or more |
| Beside a download, buffer over 400 ms | 2.10 | 2.00 | The download's own queue. It also holds 121 of the 183 late downshifts |
| The publisher is on a satellite link | 1.65 | 0.11 | Each late repair removes one of its layers for a minute. That lowers the rendered rate |
| Beside a download, smaller buffer | 0.76 | 0.55 | |
| The viewer is on a satellite link | 0.45 | 0.45 | Mostly the wait for the first picture |

81% of the thumbnails' frozen time is tiles outside the reference allocation. A lower frame rate was not built. Reference tiles must render 95% of their pictures, so it could use only the rest of the link. By arithmetic that carries one or two more tiles, at 54% of the base rate each.

## The bound

A token bucket of rate *R* that was empty at some time has since delivered at most *R* times the elapsed time. More bytes refute both the bucket and a link of that capacity, and jitter cannot produce them. So one test serves both, and `tokenBucket` and half of `ceiling` are deleted.

Screening used `random-links-kills.yaml` with only policed links (12 to 20 seeds), and the population with 90% mobile and Wi-Fi links that step every few seconds (24 to 30 seeds).

| Variant | Policed: late upshifts | Check 12 per seed | Steps: late upshifts |
|---|---|---|---|
| The detector | 42% | 4.0 | 7.6% |
| Every rise needs delivered bytes | 3.4% | 0.5 | 10.8% |
| The trial's excess fills half of the longest known queue | 2.8% | 0.3 | 5.3% |
| Bursts suffice 1 s after the last overload | 2.6% | 2.7 | 3.3% |
| A queue or a trial extends that second (chosen) | 3.3% | 0.8 | 3.5% |
| The bound limits layers, but not the pacer | 2.5% | 22 | |

Wrong guesses:

- A slow sample first reset the token count, even upwards. A bound that was 12% too low then lasted for up to 19 s.
- A bound from the first second of a transport is often too low, because the jitter is still unknown. It now gets a margin of 30%.
- Without the exceptions for policers in `variation`, a policer counted as a varying link, which lifted the bound again and again.
- The limit for distant publishers first applied to an unknown round trip too. Congestion on a near uplink then cost a lone teacher 720p for 45 s, which only the browser test showed.
- A ceiling from a download stayed for 42 s behind a policer, whose rate no trial could pass. The own queue now ends it.

**Costs,** 20 seeds each. With 40 ms of jitter on a link that is 84% full, check 9 has 5 violations instead of 1. On a trace of 1,900 kbps that varies by 70% every 100 ms, thumbnails are frozen for 31 s/h instead of 20, and check 9 has 41 violations instead of 29.

## Other changes, each alone

"Downloads" is the population with five times the downloads (30 s/h), "steps" is as above (33 s/h), and "halved" is `halved-narrow-links.yaml` (97 s/h, 3.6% late downshifts).

| Change | Scenario | Main frozen, s/h | Other effects | Decision |
|---|---|---|---|---|
| Only base layers in a download's queue of over 270 ms | Downloads | −1.5 ± 0.6 | −0.8 kbps | Adopted |
| The first tile does not yield to a download | Downloads | −1.3 ± 0.6 | | Adopted |
| Pace at the layers' rate into a download's full queue, and end the contention after 300 ms | Halved | −12.7 ± 1.4 | Late downshifts −1.9 points; missing audio +7% | Adopted for check 10. In a queue of other viewers' media, 9 of 30 runs passed instead of 24, so it does not apply there |
| Suspend on a stall only if feedback is silent | Steps | 0.0 ± 0.5 | Audio −1.0 ± 0.5 s/h | Adopted |
| Hold video for one feedback interval at the first delay | Steps | −0.3 ± 0.7 | Audio −3.1 s/h; ten times the violations of check 12 under jitter | Rejected |
| Serve the main tile first in a collapse | Steps | −2.0 ± 0.7 | Thumbnails +4.5 s/h | Rejected |
| Time the keyframe request to the queue's end | Steps | +0.7 ± 0.8 | | Rejected |
| Copies beside a download | Halved | −20.8 ± 1.7 | Late downshifts +1.6 points, thumbnails +13 s/h | Rejected |
| A larger burst allowance for upshift keyframes | Steps | −0.9 ± 0.9 | Late upshifts −0.9 points; 22 keyframes in 10 s | Rejected |

| Deletion | Decision |
|---|---|
| No probe while the media's bursts suffice | Deleted: late upshifts −0.8 points |
| The probe for an unexplained delay; the early pause far above the estimate; the quick solicitation; `isQueueOfDownload` | Deleted together; no figure of the screening scenarios worsened |
| `pacingLimit` | Stays: `policed-downlink` is frozen for 14% of the time without it |
| `variation` | Stays: thumbnails +94 s/h on the varying trace |
| The mean capacity beside a download | Stays: main tile +3.4 ± 1.4 s/h |
| The rest of `ceiling` | Stays: in a batch without it, five viewers on a shared link broke check 12 |

**Next idea.** Beside a download, the transport cannot deliver the whole capacity, so the bound does not apply. The traced violations there came from bursts that overstate the capacity, or from a download behind a policer whose queue is too short to detect.

## The emulator

A shrinking `queue_ms` queue still drops its excess, by the key's definition. The population uses queues of a fixed size, which [agree with Linux](link-emulator-validation.md).
