# overload-freezes

**Partly fixed.** Found by a model that read this journal, and by a model tester.

| Cause | Fix | Result in `random-overload` |
|---|---|---|
| A new thumbnail on a full loop missed keyframe after keyframe. Those of other sources made the loop over 80 ms late every 500 ms, and afterwards its own was too old | A tile takes a keyframe that only the loop's lateness has aged, unless the loop is starved | Seeds 7359 and 880102 pass. Of 47 small fleets with a surge and faults, 7 instead of 9 fail |
| In a fleet of two, a starved forwarder's meetings could not use the other's base reserve of 15% | They can, as in a larger fleet | 40 small fleets with one throttle have 347 instead of 1,144 freezes, in 7 instead of 6 seeds |

**Cost.** A second throttle hits a fuller forwarder: seed 4100014 went from 199 to 1,018 freezes.

| Unused seeds | Failed within the reserve | Failed beyond it |
|---|---|---|
| 101 from 4100000, before these fixes and that of rehoming-refused | 0 of 58 | 21 of 43 |
| 95 from 4400000 and 4400250, after them | 0 of 62 | 11 of 33 |
| 500 from 9200000, on `7be9ebe`, with the failures of check 8 | 0 of 280 | 79 of 220 |

**Still open, beyond the reserve.** In 2,099 of the second row's 2,249 freezes, the viewer or its source had been refused re-homing by full survivors. The other 150 were on a throttled forwarder. No viewer froze unless a fault had touched it or its source.

Two kinds of case exceed the present reserves, which are a choice. The model tester `t-media` checked the products and the logic, but compared neither the factors nor the 56% with the code. This was not computed for each seed, and does not cover refusals at 60 to 89% CPU use.

- In a fleet of two, joins may fill 0.9 × 0.85 × 0.85 = 65% of each egress limit with base layers. With every camera on, one survivor needs 130% of its limit. Its CPU needs 2 × 0.9 × 0.85 × 0.765 × 0.8 + 0.2 = 114%.
- Base layers take from 56% (a speaker with thumbnails) to 100% (a gallery) of the CPU time. A throttle below that share freezes them unless another forwarder has room.

Of 44 further seeds from 7100000, none of 31 fail within the reserve and 6 of 13 beyond it. Five of those lose one of two forwarders, and one loses two of four.

A fleet of two cannot both meet `camera-surge.yaml` and survive a kill with every camera on, at the present limits. A survivor admits 1.0 of its base limit. Joins to 2 × 0.9 × 0.85 = 1.53 limits admit 1,259 members there, and a reserve of half, 0.9 limits, [admits 868](rehoming-refused.md). The required 1,100 need about 1.27 by linear interpolation: 108% of an egress limit, or 1.27 × 0.765 × 0.8 + 0.2 = 98% of the CPU time before keyframes and handshakes. Nobody else has checked this. It does not cover a kill without a surge: in seed 7100025 the survivor still sends enhancement layers while it refuses members, and grows from 347 to 387 members in 20 s.

**Seen in the traces.** [withdrawn-downshift](withdrawn-downshift.md) and [unsubscribed-tile-counts-as-freeze](unsubscribed-tile-counts-as-freeze.md) are fixed. Before the first fix, a newcomer in seed 7359 sent its first picture 1.7 s after its admission, which froze one new tile for 280 ms.

**Failed attempt.** A throttled loop adds layers whenever it has caught up, and falls behind again. Without upshifts for 4 s after a shortage, 4 instead of 3 of 20 seeds with throttles failed, with 585 instead of 688 freezes. That was not kept.

**Test.** `TestThumbnailStartsAtAKeyframeThatHasWaitedForALateLoop`, `TestOtherOfTwoForwardersUsesItsBaseReserveForAStarvedOne`. The open part: `TestKnownBugsOfOverloadAndFailover/only-survivor-is-throttled`.

**State at 3360fe69.** When faults exceed the failover reserve, the viewers of a throttled survivor lose their base layers. Check 9 accepts only the announced [degradation](../../docs/media.md#admission) of re-homed members, and does not compare its order among members.

## School hours on real processes

`school-hour.yaml` on a 32-vCPU AMD EPYC VM that ran nothing else. The last column is the time for which the vCPUs waited for the host.

| Build | Scale | Seed | Viewers per core | Refused | Safety violations | Wait, s |
|---|---|---|---|---|---|---|
| d005b8f9 | 5 | 9540001 | 428 | 1.9% | 3,177 | 67 |
| d005b8f9 | 5 | 9540003, 9540005 | 590, 574 | 0 | 0 | 2, 1 |
| c50d8829 | 5 | 9540002, 9540004, 9540006 | 569, 579, 584 | 0 | 0 | 3, 11, 1 |
| 64ce5cda | 6.5 | 9550001, 9550003, 9550005 | 525, 554, 585 | 32%, 25%, 26% | 0, 1, 0 | 2, 18, 28 |
| 23f2ad34 | 13 | 9550002, 9550004, 9550006 | 635, 755, 576 | 58%, 51%, 61% | 17, 0, 2 | 14, 1, 1 |
| 4cab3940 | 13 | 9560001 | 574 | 62% | 22 | 268 |
| e00a4337 | 13 | 9560001 | 448 | 61% | 2,795 | 317 |
| 4cab3940 | 6.5 | 9560002 | 617 | 21% | 0 | 73 |
| e00a4337 | 6.5 | 9560002 | 723 | 9% | 2 | 6 |
| 4cab3940 | 13 | 9560003 | 678 | 56% | 0 | 4 |
| e00a4337 | 13 | 9560003 | 746 | 52% | 1 | 2 |

Two runs of 23f2ad34 had a late roster (check 3) with saturated control cores. Each retry of a refused join [read the store](stale-owner-admits-banned-student.md) then; from e00a4337, one that the cached refusal answers does not. Check 3 still fails on a host that withholds much CPU time, also for 4cab3940.

The newer build has more violations in each of the three pairs. None is traced, and the hosts' waits differ, so a regression is suspected and not shown. Candidates are the larger socket buffers, the earlier re-homing onto a starved forwarder, and the newcomers' shared keyframes. The next section shows other causes.

## Traced school hours

The same VM. A temporary tool sampled each vCPU's steal time and the forwarders' metrics, and printed each violation's sessions. From the third row of builds on, the servers also had temporary logs.

| Build | Scale | Seeds | Viewers per core | Refused, % | Safety violations | Wait, s |
|---|---|---|---|---|---|---|
| 4cab3940 | 13 | 9610001, 9610003 (invalid) | 56, 103 | 58, 72 | 10,320, 11,262 | 423, 632 |
| | 6.5 | 9610005 | 509 | 33 | 2 | 226 |
| 745102ed | 13 | 9610002, 9610004 | 164, 212 | 68, 69 | 10,571, 5,679 | 549, 326 |
| | 6.5 | 9610006 | 555 | 28 | 6 | 21 |
| With the filter of slow paths, and tickets | 13 | 9610011, 9610015 | 594, 720 | 59, 52 | 24, 1 | 9, 24 |
| | 6.5 | 9610013 | 710 | 10 | 0 | 1 |
| Also 9% fewer admissions | 13 | 9610012, 9610016 | 583, 623 | 61, 59 | 0, 4 | 5, 1 |
| | 6.5 | 9610014 | 689 | 8 | 0 | 1 |
| Also the timely answers to joins | 13 | 9610021, 22, 25, 26 | 532, 625, 616, 632 | 64, 58, 59, 58 | 11, 0, 0, 0 | 2, 1, 1, 1 |
| | 6.5 | 9610023, 27 | 630, 719 | 21, 9 | 0, 1 | 1, 1 |
| | 4.5 | 9610024, 28 | 535, 528 | 0 | 0; both pass | 1, 1 |
| **Also no second parse of a join** | 13 | 9610031, 35, 38, 41 | 578, 610, 652, 626 | 61, 60, 57, 58 | 0, 0, 0, 0 | 4, 1, 1, 1 |
| | 6.5 | 9610033, 37, 40 | 645, 646, 594 | 17, 19, 25 | 1, 0, 1 | 1, 1, 1 |
| | 4.5 | 9610032, 34, 36, 39, 42 | 542, 516, 506, 532, 523 | 0 | 0; all pass | 1 each |
| 54a691f7, without the temporary logs | 4.5 | 9620001 to 9620006 | 523, 504, 513, 521, 533, 529 | 0, but 0.8 in 9620005 | 0; four pass | 1, but 15 in 9620005 |

**No regression is visible:** both earlier builds collapse on a host that withholds a tenth of the CPU time. No later run had such a host, so only a smaller copy shows that the fixes prevent that collapse.

| Violations | Cause |
|---|---|
| Thousands, with saturated control cores | [slow-gateway-is-demoted](slow-gateway-is-demoted.md), [reconnection-waits-behind-newcomers](reconnection-waits-behind-newcomers.md) |
| Unanswered joins and late first tiles, in 9610011, 16 and 21 | [overload-delays-join-answers](overload-delays-join-answers.md) |
| 9610006: pictures 0.6 s late on a survivor at 94% | [admission-leaves-no-margin](admission-leaves-no-margin.md#the-failover-raises-the-cost) |
| 9610027: an address change on a forwarder at 92%, during planned moves | Open: [full-school-hour-freezes](full-school-hour-freezes.md) |
| 9610033 and 40: the estimate fell to 69 and 73% of a link of 970 and 489 kbps, which suspended a thumbnail. The forwarders ran at 79 and 67%. One in each of 9610005 and 15 looks alike | Probably [speech-reserve-suspends-tiles](speech-reserve-suspends-tiles.md), which a later trace shows with the same effect |
| 9620003: one late downshift. 9620005: refusals, a cohort that was 91% smooth, and a first frame after 1.67 s at p99 | Untraced. Neither is a safety violation |
| 9610011: thumbnails in one class had no picture for 20 s | Untraced, and not seen again |
| Check 4, in both collapses of 4cab3940 only: a client got an older epoch | Probably [replaced-owner-sends-older-epoch](replaced-owner-sends-older-epoch.md), which is fixed |

## School hours with more narrow links

The same type of VM, with a temporary log of each allocation below 2,400 kbps. In the first twelve runs, 50% instead of 20% of the members had steps, and to 400 to 1,400 kbps instead of up to 2,500.

| Build | Scale | Seeds | Viewers per core | Refused, % | Violations | Wait, s |
|---|---|---|---|---|---|---|
| e29937d4, more narrow links | 6.5 | 9700001 to 9700006 | 559, 584, 583, 632, 621, 640 | 29, 25, 28, 23, 17, 19 | One each in four runs | 15, 3, 2, 1, 1, 1 |
| The same with the fixes up to cb2c05c6 | 6.5 | 9700007 to 9700012 | 430, 559, 504, 684, 703, 684 | 34, 29, 35, 15, 10, 11 | None | 439, 270, 280, 1, 1, 1 |
| e13e65a5, unchanged scenario | 4.5 | 9700015, 9700018 | 512, 534 | 0 | None; both pass | 1, 1 |
| | 6.5 | 9700014, 9700017 | 639, 648 | 16, 16 | None | 1, 1 |
| | 13 | 9700013, 9700016 | 603, 618 | 58, 59 | 62 in the first, none in the second | 3, 1 |

| Violations | Cause |
|---|---|
| 9700002: a thumbnail froze for 0.2 s | [speech-reserve-suspends-tiles](speech-reserve-suspends-tiles.md) |
| 9700004 and 9700006: a downshift of 2.3 and 4.5 s | [repairs-lower-estimate](repairs-lower-estimate.md) |
| 9700001, and two in 9700013: layers of 567 kbps on links of 560 to 566 kbps (check 12) | Open, as [sent-layers-exceed-link](sent-layers-exceed-link.md). In the traced one, three tiles of 508 kbps fitted only without speech |
| 9700013: 58 freezes (check 9) and two late downshifts. In the two printed freezes, one source of a lecture gave no picture for 6 s from 74.5 s, on two forwarders at 79 and 84% | **Open and untraced.** The source sent 180 pictures, the tiles were not suspended, and there was no new transport or epoch. It resembles 9610011. A guess is a late change of speaker. No test reproduces it |

The simulator did not show the last row in four school hours at scale 0.5, which have no overload.

## Acceptance series

The same type of VM, with unchanged builds and `galemeet bench scenarios/school-hour.yaml --scale S --seed N`. All 20 runs are valid, and none was repeated. **The series misses its target** of ten passes at 4.5 and no safety violation above.

| Build | Scale | Seed | Viewers per core | Refused, % | Result or violations | Wait, s |
|---|---|---|---|---|---|---|
| 8bff71d9 | 13 | 9800001 | 486 | 68 | Check 3: a roster was outdated for 21.2 s from 17.5 s. Check 10: 2,807 to 790 kbps took 2.13 s | 262 |
| | | 9800003 | 563 | 62 | No violation | 2 |
| | | 9800005 | 565 | 62 | No violation | 3 |
| | | 9800007 | 596 | 60 | No violation | 2 |
| | | 9800009 | 588 | 60 | No violation | 3 |
| | 6.5 | 9800002 | 548 | 28 | No violation | 6 |
| | | 9800004 | 581 | 24 | No violation | 1 |
| | | 9800006 | 540 | 28 | No violation | 1 |
| | | 9800008 | 561 | 30 | No violation | 2 |
| | | 9800010 | 589 | 23 | No violation | 1 |
| 1f37c540 | 4.5 | 9800011 | 511 | 0 | Passes | 1 |
| | | 9800012 | 532 | 0 | Passes | 1 |
| | | 9800013 | 539 | 0 | Check 10: 7,033 to 1,096 kbps took 2.10 s | 1 |
| | | 9800014 | 538 | 0 | Passes | 1 |
| | | 9800015 | 538 | 0 | Check 10: 73,660 to 1,027 kbps took 2.36 s | 2 |
| | | 9800016 | 519 | 0 | Passes | 1 |
| | | 9800017 | 522 | 0 | Check 12: layers of 567 kbps on 555 kbps, like [sent-layers-exceed-link](sent-layers-exceed-link.md) | 1 |
| | | 9800018 | 546 | 0 | Passes | 1 |
| | | 9800019 | 531 | 0 | Passes | 1 |
| | | 9800020 | 538 | 0 | Check 9: a tile on 781 kbps was suspended for 0.6 s, on a forwarder at 58% | 1 |

No violation is traced. At 6.5 and 13, every run also misses the limits of smoothness and of the first frame, which count refused members. At 6.5, more members are refused than by e13e65a5 (16%) on another VM. No paired run tells the build from the host.

**The blank source of 9700013 did not recur**, neither here nor in the simulator. That search ran 126 seeds from 9810001 with `--packets --cpu-factor F`, where F is 20 + 8 × (seed mod 4). Its school hour had 8 classes, 8 tutorials and 3 lectures of `size: [40, 60, 100]`, `declared_size: 70` and `publisher_share: 0.04`. The speaker changed every 8 s, with 0.5 camera toggles per member and minute.

Check 9 fails in 9 seeds on 8bff71d9, and in 5 on e29937d4. Freezes of over 1 s occur in 5 and 2. These counts are too small to show or exclude a regression. The five were traced later:

| Seed | Observation | Cause |
|---|---|---|
| 9810042, 9810061 | Several viewers of one source freeze for 5 and 8 s | The scorer: [short-turn-counts-as-freeze](short-turn-counts-as-freeze.md), which is fixed |
| 9810059, 9810071 | Thumbnails on wide links are suspended for 2 to 8 s, on forwarders at 84 and 88% | The CPU factor of 44. A packet's send time precedes the system call of its batch, which then takes up to 33 ms. The viewers report that as a common queue of 12 to 22 ms, and their provider group limits them. At a factor of 1 the same batch takes 0.75 ms, and a group needs 15 ms. No real run is known to show it, and small fleets at factors of 44 to 120 did not, so it has no test |
| 9810098 | A thumbnail on 551 kbps freezes for 1.1 s, on a forwarder at 88% | A new speaker's camera starts. The client requests it as the first thumbnail for 0.7 s, until the main tile changes. The link carries two tiles, so that displaces the thumbnail. Check 9 excuses that only on a forwarder that is not loaded. It has no test, and no fix was tried |

**The blank source of 9700013** has the symptoms of that bug of the scorer: many viewers of one source get no picture for seconds, without a suspension, while most members are refused. So has 9610011. Their histories are gone, so that is an inference. A second real run of 9700013, with the corrected scorer (a94d8b87), had no violation, with 58% refused.

**The roster of 9800001** cannot be traced without its history either. The earlier late rosters above came with saturated control cores or a host that withheld as much CPU time, so it is counted as [refused-joins-saturate-control-plane](../refused-joins.md#open).

## Paired school hours

Real processes on an idle 32-vCPU VM, alternating between e29937d4 and the code of 792946de.

| Scale | Seeds | e29937d4 | 792946de |
|---|---|---|---|
| 4.5 | 9850001 to 9850006 | 5 of 6 pass; the failed run had a starved host | 6 of 6 pass |
| 6.5 | 9850007 to 9850009 | 12 to 17% refused. 9850009 breaks check 9 for 1.2 s | 12 to 17% refused. 9850009 breaks check 9 for 0.7 s |

So the suspected rise of the refusals does not show on one host. The violation is [lost-feedback-freezes-full-link](lost-feedback-freezes-full-link.md). Its four runs of 9850009, on another VM, refused 23 to 31% and had no violation.

## Second acceptance series

9ac63960, with the same command, on two 32-vCPU VMs: one up to seed 9865010, and one after it. All 23 runs are valid, and none was repeated. **The series meets its target at 6.5 and 13, and misses that of ten consecutive passes at 4.5:** it has seven. Ten runs at 4.5 were planned. Three more followed because the host had starved the first three.

| Scale | Seed | Viewers per core | Refused, % | Result or violations | Wait, s |
|---|---|---|---|---|---|
| 4.5 | 9865001 | 267 | 12 | Check 9: nine freezes; the printed ones last 0.2 to 0.4 s, with late pictures on a forwarder at 55%. One violation each of checks 10 and 12 | 535 |
| | 9865002 | 519 | 0 | Passes | 279 |
| | 9865003 | 535 | 0 | 97.7% of the sessions are smooth. Check 12: layers of 1,172 kbps on 930 kbps, as the speaker changed twice within 0.4 s | 326 |
| | 9865004 | 523 | 0 | Passes | 3 |
| | 9865005 | 522 | 0 | Passes | 8 |
| | 9865006 | 532 | 0 | Passes | 13 |
| | 9865007 | 532 | 0 | Passes | 15 |
| | 9865008 | 547 | 0 | Passes | 2 |
| | 9865009 | 536 | 0 | Passes | 4 |
| | 9865010 | 509 | 0 | Passes | 2 |
| | 9865011 | 535 | 0 | No violation, but the first frame takes 1.60 s at p99, above 1.5 s | 17 |
| | 9865012 | 521 | 0 | Passes | 2 |
| | 9865013 | 520 | 0 | Passes | 1 |
| 6.5 | 9865014 | 627 | 19 | No violation | 3 |
| | 9865015 | 673 | 13 | No violation | 12 |
| | 9865016 | 622 | 23 | No violation | 4 |
| | 9865017 | 649 | 19 | No violation | 1 |
| | 9865018 | 588 | 24 | No violation | 2 |
| 13 | 9865019 | 640 | 58 | No violation | 1 |
| | 9865020 | 630 | 58 | No violation | 1 |
| | 9865021 | 667 | 56 | No violation | 1 |
| | 9865022 | 668 | 56 | No violation | 2 |
| | 9865023 | 672 | 56 | No violation | 1 |

The freezes of 9865001 resemble [long-stall-freezes](long-stall-freezes.md). No failure is traced further. At 6.5 and 13, every run misses the limits of smoothness and of the first frame, which count refused members.
