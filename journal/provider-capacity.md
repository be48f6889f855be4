# Measuring a provider's capacity

Figures are from the simulator on 8-vCPU AMD EPYC VMs, unless stated. [The first design](provider-groups.md) has the choice of a dithered share and a ramp of padding, which both stay.

## Problem

`provider-ramp.yaml` failed on two of three real seeds, and 8 of 64 simulated runs had over 50 late downshifts. The capacity was derived from the share: share plus ramp, times the part that arrived. That is right only while the members send exactly their share. After each change they do not, because of keyframes and unfinished switches. Timers therefore suppressed measurements, smoothing delayed them, and a wrong one could raise the share on a falling link. Each earlier fix added a case.

## Design

While the queue stands, the delivered rates of all loops add up to the capacity, whatever the traffic holds. Measuring twice gives the same answer, so the group can measure every 200 ms. The share follows by dividing the capacity among the members' demands.

One loop's part of the link is noisy: ±25% with eight meetings. So a loop cuts by itself only when the queue is long, and otherwise publishes two sums that add up over loops with different demands: its members who follow the share, and the capacity left to them.

The smoothing, the confirmation of a raise, the count of ineffective cuts, the lag of the padding and the rule for stale measurements are gone. The package is not smaller, because the cases below came in.

## Changes, in order

| Change | Evidence |
|---|---|
| First version | Seeds 150 to 153: no late downshift, the slowest 1.4 s. Seed 150 went from 60% to 100% smooth. Utilization was 0.80 to 0.81, so the target load rose from 0.89 to 0.91 |
| Take the dither's error from each member's own allocation | With the group's newer share, a measurement just after a cut read 25% low |
| One deep cut before a constant delay counts as foreign | In seed 159 the share fell as fast as the capacity. A loop let go, and 300 downshifts were late |
| A cut leaves room to drain the queue in 1 s | On a fall of 14% per second the queue stayed at 100 ms |
| Members that report nothing during the first measurement stay limited | Their packets had all been dropped. Up to a third became exempt and returned to the top layer, and the next measurement read 268 instead of 340 kbps |
| A member stays limited on its delay without the jitter subtracted | Otherwise a lossy member can miss the ramps' short queues. Not measured alone |
| Only a ramp undoes a cut | On a decline, returning to a measurement that is 600 ms old caused a raise and a second cut. The slowest downshift of 8 seeds went from 1.90 to 1.44 s |
| A fast-growing queue must exceed 100 ms for the deep cut, and a loss must exceed its sampling error | False deep cuts paused tiles: 297 and 53 violations in two runs of `provider-collapse.yaml`. One burst of loss in a nearly empty measurement gave a capacity of 27 kbps |
| Base layers follow the deep cut for 600 ms if they alone fill 78% of the link | With galleries, repairs and keyframes kept the queue full: over 400 late downshifts per run, then none on 3 seeds. 300 and 450 ms were late on all or most of 8 seeds, and 700 and 800 ms were no better than 600 |
| No margin for base layers from a measurement during an overflow, which reads up to 10% high | A fall below the base layers: 4 of 12 seeds late, then 1 |
| Entry needs delays within 15%, and a group that has never drained its queue leaves if they differ | With downloads on 90% of the lines: from 58 and 68% smooth to 96.6 to 99.5% |
| A share above all demands can fall | With no follower there was no proposal. Seed 401 had 4 late downshifts |

## Wrong guesses

- Freezes after a collapse looked like the keyframes of the raise, so the raise became gentler and waited for a ramp. The exempt members were the main cause. Waiting for a ramp from 55% then cost utilization (0.795 to 0.808), and returning to the full measurement at once tripled the reversals. The share now returns to 78%.
- Leaving whenever the delays differ also happened at the end of a real episode. A real run then had a variation of 0.17 and 1.3% drops. It is now limited to groups that have not ramped yet.
- A timer for foreign delay that restarted at 5% loss never expired in a small group, which cut itself to the minimum.

## Other links

Variants of `provider-ramp.yaml` at half its size, on two or three seeds each, during the work:

| Variant | Result |
|---|---|
| A queue of 600 ms; 20 forwarders; speaker and page changes; a decline over 75 s; five small steps; 90% galleries | All criteria hold, except `provider-collapse.yaml`'s limit on variation, which this scenario does not have |
| A queue of 50 ms | No late downshift. One or two freezes per run at the second collapse count in check 9. Not traced |
| A decline from 3,000 to 600 kbps in 12 s | 50 to 110 of about 1,400 downshifts take up to 2.7 s, when the capacity falls by over 20% per second and base layers must go. Their share waits for the fleet. One seed of three was 88% smooth |
| Below 700 kbps per member with audio | Utilization is 0.76, because it counts only video and audio takes 9 to 13% of the link |

## The last two changes

- In 1 of 8 runs of `provider-collapse.yaml`, one viewer was late by up to 0.5 s. All its packets had been dropped, it then sent one small packet per 200 ms, and a burst of random loss took ten of those. After a shared overload such a viewer now solicits feedback four times as fast. The slowest downshift of seeds 501 to 516 went from 2.53 to 1.68 s.
- A loop whose ramp had started a second earlier proved its whole demand before the others had asked, and kept 1,385 kbps beside their 565. The proof now lasts 1.5 s, which adds about a second to a recovery.

## Runs

| Scenario | Code | Seeds | Result |
|---|---|---|---|
| `provider-ramp.yaml`, simulated | First landing | 301 to 324 | All pass |
| | Before the fix for a share above all demands | 401 to 408 | 401 fails with 4 late downshifts |
| | Before the last two changes | 601 to 624 | All pass |
| | Final | 701 to 716 | All pass. The slowest of 31,067 downshifts takes 1.49 s, and utilization is 0.81 to 0.83 |
| `provider-ramp.yaml`, real | Early | 12202 | Passes |
| | Before the last change; final | 14001, 14002; 14002, 14003 | All pass |
| `provider-collapse.yaml --scale 0.3`, simulated | First landing | 301 to 308 | 305 fails with 53 freezes, and 306 with one late downshift |
| | Before the last two changes | 501 to 516 | 501 fails with one late downshift |
| | Final | 517 to 524 | All pass. The slowest of 24,129 downshifts takes 1.76 s |
| The same, real, on 16 cores of a busy VM | First landing | 13301, 13302 | Invalid (32.8 ms); fails at a generator delay of 9.7 ms, with utilization 0.79, variation 0.13 and 7 reversals per minute. Not traced |
| Its first 52 s, real, on those cores | Later | 13302 | Invalid (381 ms) |
| Its first 52 s, real, at scale 0.15 to 0.18 | During the work | 13302 three times, 13303 | One fails, by the wrong rule for leaving. Three pass |
| `provider-collapse.yaml --scale 0.18`, real | Final | 14001 | Passes: utilization 0.90, variation 0.029, recovery in 6 s |

Real runs had an 8-vCPU VM to themselves, unless stated. The final code has no real run at scale 0.3, which needs more quiet cores.
