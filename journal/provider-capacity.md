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

