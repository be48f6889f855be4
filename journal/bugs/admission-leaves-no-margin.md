# admission-leaves-no-margin

**Found by** a model that ran the school hour on new seeds.

**How it showed.** At scale 6.5, one of three school hours passed on an idle machine. Admitted viewers lost base layers near and above the capacity, mostly between the kill and the restart ([traces](full-school-hour-freezes.md)).

**Cause.** Joins filled 93% of the CPU at full quality, and the reserve covered only the base layers of a failed forwarder. A loop sheds only once it is late, so the survivors ran at 95 to 100% until the restart. There, a service also waited for a third picture. That wait of 100 ms and the loop's lateness left no time for a repair, a keyframe or a change of the link.

**Fix.** The capacity is 88% of the CPU, and joins leave the failed forwarders' share of it free at full quality. No service waits for a third picture.

Simulation of 60 s of the school hour beyond its capacity: `--cpu-factor 8 --scale 1.5`, the kill at 38 s, and one address change per viewer and minute. Seeds 55001 to 55006:

| Limit of running meetings, of the CPU | Third picture | Admitted | Smooth of those | Violations of check 9 (runs) |
|---|---|---|---|---|
| 93% (b5090c41) | Yes | 1,241 | 92.3% | 16 (6) |
| 93% | No | 1,250 | 92.9% | 10 (5) |
| 81%, and base costs up to 76.5% (as in 1bae2d4) | Yes | 1,096 | 97.6% | 5 (4) |
| 81% | No | 1,093 | 96.7% | 3 (2) |
| 75%, which is 88% after the failure | Yes | 1,006 | 99.2% | 1 (1) |
| **75%** | **No** | 1,007 | 99.3% | 0 |

**Failed attempts.** Restoring the two shares of 1bae2d4 leaves the survivors of seven forwarders at 94%. Omitting the third picture only while the loop is late did not help on a throttled forwarder: 33 of 80 seeds failed, against 35 before and 30 without any third picture.

**Cost.** By arithmetic, a fleet that the CPU limits admits 10% less at full quality from 20 forwarders on, 19% less with seven, and 37% less with three. Layouts of base layers lose less. A saturated loop needs about 5% more CPU time ([measured earlier](../service-batching.md#cpu-time)), and pads 19% of its bytes, where its test allows 18%. That is the expected failure `saturated-loop-pads-more`.

**Test.** `TestSurvivorsOfAFailureHaveIdleTimeAtFullQuality`, `TestDeferMorePicturesAsUtilizationRises`.

## Measured cost

Real processes on an idle 32-vCPU AMD EPYC VM, over loopback, alternating. Cells are smooth viewers per server core.

| Seed | b5090c41, scale 6.5 | 0f57d7f8, scale 5 | Seconds that the vCPUs waited for the host |
|---|---|---|---|
| 9510001 | 742: one safety violation, 0.13% refused | 572: 0.65% refused, first frame 1.7 s | 8, 14 |
| 9510002 | 765: 1.2% refused | 584: passes | 2, 1 |
| 9510003 | 743: one safety violation, 0.01% refused | 568: passes | 4, 1 |
| 9510004 | 771: passes | 573: passes | 1, 1 |

The medians differ by 24%. No scale between 5 and 6.5 was tried. [Later runs](../../docs/performance.md#school-hour) have one failure in six: at seed 9520006, a tile on a downlink of 1,386 kbps was suspended for 2.6 s, with no fault or move. That is untraced, and counted as [false-suspensions](false-suspensions.md).

Ten further runs at scale 5, on 4cab3940 and on b84ae817, which has the same servers, all passed: seeds 9530001 to 9530010, with 546 to 604 viewers per core and no refusal.

## The failover raises the cost

The survivors still ran at up to 101% in [traced runs](overload-freezes.md#traced-school-hours), and one at 94% froze six tiles. A failover raises the CPU time of the same work by 5 to 15%, which the reserve omitted. Joins now leave 10% for that, and running meetings may use as much of it as the cost has really risen. That admits 9% fewer members, except in fleets of one or two. Single survivors still exceed 90% for seconds.

**Failed attempt.** A capacity of 80% in place of 88% has the same limits in larger fleets. But it refused earlier members after a failover, and changed the arrivals of `TestTilesCatchUpAfterAStall` on its single forwarder, where one seed then froze.
