# Five ordinary situations that break checks 9 and 10

All figures are simulations of the controller of 1bae2d4 on the [repaired emulator](population-benchmark.md), with seeds from 101.

| Scenario | Runs that break check 9 or 10 | State |
|---|---|---|
| `school-line.yaml` | 3 of 4. All 4 miss the criteria: 66 to 94% smooth, 75% utilization, up to 5 reversals a minute at p95 | Open |
| `lively-galleries.yaml` | 2 of 8 | Fixed: both seeds pass |
| `halved-narrow-links.yaml` | 4 of 4, with 68 late downshifts of 1,632 | Open |
| `relayed-assembly.yaml --stall 50ms --cpu-factor 3` | 3 of 4, and none of 4 without those flags | Open |
| `random-links-kills.yaml` | 5 of 16 have a late downshift during a fault, of 2.005 to 2.144 s | Open |

[The later state](smoothness-targets.md#the-five-situations) is recorded with the targets.

## A school's line

Traced in seed 101. While the screens are shared, the cameras are thumbnails and the demand fits the line. The provider group then stops limiting and forgets the capacity. When the screens end, each class takes its top layer at once, and the queue overflows before the group has entered again. Its cut for overload lowers the base layers' share to 289 kbps on a line with 900 kbps per pupil, which suspends tiles that fit. The share is still 400 kbps 2 s later.

**Failed attempt.** Keeping the group limited while the demand is below the measured share raised the violations of check 9 in four seeds from 5 to 61. That was not traced. Neither were the reversals.

## Galleries

The cause is not congestion. A new dominant speaker needs 250 ms of speech, but that sum was reset only by later speech, or when a silent source left the ranking. A noisy microphone never leaves it. So whoever had spoken once took the main tile with noise alone, as soon as the speaker paused or left. Speech now qualifies only for 1 s (`TestNoiseOfEarlierSpeakerDoesNotBecomeDominantInAPause`).

**Wrong guesses.** Speaker changes every 1.5 s, more camera toggles, and narrow links without loss broke nothing. A synthetic speaker never pauses, so only a speaker who leaves or is refused shows it. Other causes may exist on real processes.

## A link of 1 Mbps that loses half

Every late downshift follows the start of a download. None follows a step of the rate. In the traced case, the estimate was right after 0.5 s and the base layer rendered after 0.8 s. But the download keeps about 200 ms in the queue, so a repair arrives after 550 ms, and the pictures behind it are late. That restarts the 500 ms of rendering that complete a downshift.

**Failed attempt.** Sending copies in a download's queue of over 135 ms left 70 late downshifts, against 68.

## An assembly on several forwarders

No freeze broke check 9 in 76 other runs of assemblies of 300 to 800 with stalls of at most 15 ms. They varied zones, egress and CPU limits, screens, promotions, keyframe requests, kills and restarts. They found [another bug](bugs/relay-gaps-enable-redundancy.md).

Freezes of 200 to 730 ms appear when event loops stall. In the traced one, the delay of both tiles jumped, from 150 to as much as 577 ms, and then fell by 100 ms per 100 ms of capture time: everything arrived at once, without loss. The relay between the zones had already used 75 ms of the 400. That is [long-stall-freezes](bugs/long-stall-freezes.md), with two hosts on the path instead of one. It is not established that real assemblies freeze for this reason. A [false report](bugs/unsubscribed-tile-counts-as-freeze.md) of the checker also had 200 ms.

## A downshift during a failover

In all five cases the capacity fell 0.4 to 1.4 s before the kill. In the traced one, the layers fitted after 0.6 s, but the kill came before 500 ms of those pictures had arrived. The new assignment came 0.56 s after the kill, and both tiles rendered again 1.18 s after it, at a round trip of 273 ms. The estimate survived the failover, so the controller has nothing to gain here. Only a shorter failover helps.
