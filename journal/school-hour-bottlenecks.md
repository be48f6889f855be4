# What limits the school hour

## Problem

The school hour has stayed at about 500 smooth viewers per server core since the first version, and it refuses joins while a fifth of the forwarders' CPU time is idle. The targets are 750 on loopback and 1,200 on [veth](veth-path.md), against [rooflines](school-hour-roofline.md) of 1,450 and 2,660.

Unless stated, figures are from real processes on otherwise idle 32-vCPU AMD EPYC VMs without AVX-512, one run each. The builds had one temporary log line per load report, with the budget's state. The same work costs up to 10% more on one such VM than on another, which is two steps of these tables.

## Baselines

**The loopback baseline is 1bae2d4, and the veth baseline is 9528287.** Every run is valid and has no safety violation.

| Path | Seed | Passes: scale (smooth viewers per core) | Fails: scale (refused) |
|---|---|---|---|
| Loopback | 381001 | | 4.7 (4.6%) |
| Loopback | 381002 | **4.2 (488)** | 4.4 (0.04%) |
| Loopback | 381003 | | 4.4 (1.9%); 4.2 (1.6%, while the host withheld 140 vCPU-seconds) |
| Loopback | 381004 | **4.4 (485)** | No larger scale was run |
| veth | 381002 | **4.8 (573)** | 5.2 (0.19%), 5.5 (0.11%) |
| veth | 381003 | | 5.0 (one session), 5.5 (0.22%), 6.3 (3.2%) |

Only seed 381002 has both a passing and a failing scale. The two paths fail for different reasons.

- **On loopback, most refusals follow the kill.** The survivors refuse a few joins, their classes split, and the cost factor rises by 4 to 10%, which lowers every limit. It stays there after the restart.
- **On veth, the leader refuses new meetings between 10 and 20 s**, and no forwarder refuses anybody up to scale 5.8. The forwarders then run at 57 to 67%. The likely cause is that a forwarder starts with a cost factor of at least 1, where 0.67 to 0.75 is right, and learns nothing below 25% load. The forwarders' own limits bind between scale 5.8 and 6.3, at about 700 per core.

## The harness

| Load | Harness cores in use | Generator delay p99 |
|---|---|---|
| Loopback, scale 7, 10 forwarders, 7,100 viewers | 10.4 of 20 | 2.6 ms |
| veth, scale 8.2, 10 forwarders, 8,400 viewers | 13.5 of 20 | 2.6 ms |
| veth, scale 10.5, 10 forwarders, 11,000 viewers | 16.5 of 20 | 26 ms: invalid. The host withheld 238 vCPU-seconds |
| veth, scale 11, 13 forwarders, 11,300 viewers | 16.8 of 17 | 121 ms: invalid |

The additional forwarders stand in for faster ones, and take cores from the scenario's 23. The two middle rows had raised CPU limits. The harness suffices for 1.5 times either baseline. For 1,200 per core on veth, which is scale 10.3, it needs about 70% of its 23 cores; **no valid run shows that this works.** Its profile is flat, except for `sendmmsg` at 21%.

## The unused fifth

Scale 4.7 on loopback, seed 381001, where admission is full. Means per forwarder:

| | Before the kill | 6 to 14 s after it |
|---|---|---|
| Viewers | 689 | 800 |
| CPU in use | 0.80 | 0.90 |
| Cost factor | 1.14 | 1.18 |
| Full cost reserved, delivered and permitted, in reference cores | 0.547, 0.518, 0.566 | 0.641, 0.585, 0.637 |
| Base cost reserved and permitted | 0.407, 0.410 | 0.478, 0.450 |

| Part of the 0.20 idle cores | Cores | Does promise 4 need it? |
|---|---|---|
| The killed forwarder's viewers | 0.10 | Only their base layers |
| Reservations that are not delivered after the kill: tiles that show nothing | 0.023 | Yes, as base cost |
| The same: layers that a link cannot carry, and joined audio frames | 0.044 | No |
| Slack that remains after the kill | 0.03 | Partly |
| Imbalance | Under 0.01 when full | |

A run passes only without any refusal, so the passing load is lower still: at scale 4.2 the forwarders use 0.70, with 70 to 93% of their limits reserved. That distance is the imbalance and the rise of the cost factor. Relays are the obvious suspect for the rise, but within one run the forwarders with the most relayed bytes did not have the highest factors. It was not explained.

**The base limit binds together with the full limit**, because the school's base cost is 74% of its full cost, and joins may fill only 0.9 × 0.85 × 0.765 of the capacity with it. Raising either alone gains nothing.

| Experiment | Result |
|---|---|
| All CPU limits and the reported capacity times 1.25 | Scale 5.2, seed 381002, **passes with 607 per core**, where 4.4 failed on the same VM. Forwarders at 0.81 and, after the kill, 0.90 with shedding 15% of the time. Fault freeze p99 725 against 703 ms, first frame 1,451 against 1,417 ms, enhancement ratio 0.971 against 0.979 |
| The same with periodic service from half utilization | Scale 5.4, seed 381004: 610 per core, no refusal and no violation, but it **fails** on the first frame, 1,527 ms. Fault freeze p99 872 against 738 ms |
| Only running meetings get more: 92% of the CPU as full cost, and `failover_reserve` of the base limit unless their cameras are off | No gain: 3.4% refused against 3.7% at scale 4.8, seed 880203. The load then exceeds the reported capacity, so the leader's join level falls to zero after the kill |

The factor of 1.25 gives a ceiling, not a design. It was not run under overload, and `cpu-budget.md` shows that `camera-surge.yaml` freezes with such a base limit. But the first run's base cost was only 61% of the capacity before the kill and 71% after it, against limits of 58.5% and 76.5%. A surge needs slack in proportion to the cameras that are off, which is a small part of a school's base cost and most of a gallery's.

## The forwarder's profile

One forwarder with 400 to 450 viewers of the school's classes and tutoring, on a shared 32-vCPU AMD EPYC VM with AVX-512, in percent of its samples. The loopback run had the first four switches of the next table on half of the time, and the veth run no `UDP_GRO`.

| Part | Loopback | veth |
|---|---|---|
| `sendmmsg` | 46, of which 29 in softirqs | 32 |
| Of that, clearing new pages (`init_on_alloc`) | 4 | 4 |
| `recvmmsg` | 7 | 10 |
| Handling the input, with its prefetching | 13 | 17 |
| Copying and encrypting | 9 | 10 |
| Cursors, allocation, planning and scheduling | 20 | 24 |

No line of ours has more than 1%, except the prefetch instruction with 3%.

Temporary switches were drawn at random every 250 ms in all seven forwarders, at scale 4.2 on loopback without the kill. A regression on the differences of neighbouring intervals gives each one's effect, ±0.4%:

| Switch | CPU | Messages per viewer and second | Cost |
|---|---|---|---|
| Periodic service for all meetings, against none | **-7.8%** | -9.9 | 7 to 12 ms of median delay |
| Any padding that saves a message | **-7.4%** | -19.0 | 17% more egress |
| Polling every 4 instead of 1 ms | -1.2% | -1.3 | 1.5 ms of delay |
| A period of 80 instead of 60 ms, with 5 joined audio frames | -0.4% | -0.6 | |
| Prefetching audio histories and the publisher's feedback state | -0.2% | | |
| No allocation after each feedback on wide links | +1.3% | +3.2 | The allocation's own timer adds services |
| Batches of 16 instead of 96 KB | +3.1% | | |

So a message costs 4.2 µs on loopback. I had expected most from the polling, because the budget attributes 0.2 cores to it; that constant is probably the worse batching and colder caches of a lighter load. **The tenth of the viewers without spare capacity cause 25 to 30% of the messages**, about 150 per second each, because they get no padding.

Starting the periodic service at 50 to 65% utilization, instead of 72 to 85%, passed scale 4.4 on seed 381003, with a cost factor of 0.97 against 1.08 on another VM, and a median delay of 71 against 63 ms. On seed 381004 it passed scale 4.7 with 540 per core, using 0.67 cores for 688 viewers, where 1bae2d4 on the same VM used 0.68 for 617. The change is `lowPeriodicUtilization, highPeriodicUtilization = 0.5, 0.65`. It was not kept yet: it lacks alternating runs and the overload scenarios, and it spends a saving that now arrives only with a failure.

## The control plane

4,039 members in `first_frame` mode join 3 zones in 10 s, on 2 control cores, at 1bae2d4. Cores in use:

| | Gateways | Global controllers and store | Zone controllers | Sum |
|---|---|---|---|---|
| No member | 0.07 | 0.24 | 0.14 | 0.45 |
| 400 joins per second | 1.17 | 0.53 | 0.15 | 1.85 |
| All idle | 0.36 | 0.27 | 0.18 | 0.81 |

That is 0.45 cores fixed, 90 µs per idle member and second, and 3.0 ms per join beyond those two. On the shared VM, Go's scheduler and monitor thread took 35% of the samples without members, 36% with idle ones and 25% during joins: fifteen processes wake on tickers of 10 to 50 ms. Idle members add TLS writes (12%). At 80 joins per second, TLS handshakes took 6%, the store's log and apply 6%, parsing joins 3% and growing stacks 3%.

The school hour peaks at 51 joins per second and unit of scale. **Two cores therefore saturate at about scale 7.** At 8.2, 150 joins were refused at first and the first frame took 3.4 s at p99, with forwarders at 66% utilization. At 10.5, 20% were refused. The first frame is at 1.2 to 1.5 s already at the baseline, against a bound of 1.5.

## The fault freeze

Scale 4.8 with seed 880203 on one VM confirms the regression: 604 ms at p99 on 476af7e, and 1,153 ms on 1bae2d4. The medians were 526 and 649 ms, and p90 591 and 688 ms. It depends on the seed more than on the load: 381003 had 0.93 to 1.12 s in five of six runs on both paths, and 381001 and 381002 had 0.64 to 0.78 s in every valid run.

The tail is one more keyframe interval. In one run, 56 viewers of one lecture had it. The one examined, on fiber, resumed on the base layer with the publisher's first keyframe, at 609 ms. It stopped two pictures after the second keyframe, at 1,109 ms, and resumed on the base layer with the third. One lecture exceeds 1% of the faulted viewers, so it decides the p99.

[6ecc812 caused the higher median](early-successors.md). **The commit of the tail was not found.** The first suspects are those that changed what a late loop does after a large keyframe: af8b991, 7345cc7 and 8f8d3e8. The simulator does not reproduce it (540 and 514 ms on the same seed), so a bisection needs real processes.

## 1b3e0ba against 1bae2d4

`galemeet bench scenarios/school-hour.yaml --scale 4 --seed N`, with default settings on loopback. The versions alternated as real processes on an idle 32-vCPU AMD EPYC VM without AVX-512, each with its own generator and checker. All six runs were valid, met every pass criterion, and had no refusal and no safety violation.

| Seed | Version | Result | Smooth viewers per core | First frame p99, ms | Fault freeze p99, ms | Forwarder cores in use | Control cores in use |
|---|---|---|---|---|---|---|---|
| 910901 | 1bae2d4 | Passes | 452 | 1,290 | 789 | 4.85 | 1.23 |
| | 1b3e0ba | **Fails** check 12 twice | 452 | 1,329 | 776 | 5.16 | 1.27 |
| 910902 | 1bae2d4 | Passes | 466 | 1,315 | 909 | 4.44 | 1.16 |
| | 1b3e0ba | Passes | 467 | 1,247 | 600 | 4.43 | 1.14 |
| 910903 | 1bae2d4 | Passes | 453 | 1,266 | 660 | 4.34 | 1.10 |
| | 1b3e0ba | **Fails** check 12 once | 453 | 1,270 | 672 | 4.15 | 1.08 |

The scale fixes the viewers per core, so the cores in use are the comparison, and they show no change. In the second row the vCPUs waited 25 s for the host, and under 3 s in the others.

1bae2d4 has no [check 12](bugs/sent-layers-exceed-link.md) and does not record its input, so these runs neither show nor exclude a regression there. Running its servers under the new generator would decide that.

## 2c8f3f52 against 1bae2d4

`galemeet bench scenarios/school-hour.yaml --scale S --seed N`: real processes on loopback, on an idle 32-vCPU AMD EPYC VM, with default settings and new seeds, in this order. Every run is valid.

| Commit | Seed | Scale | Result | Smooth viewers per core | Refused | First frame p99, ms | Fault freeze p99, ms | Forwarder cores | Control cores |
|---|---|---|---|---|---|---|---|---|---|
| 1bae2d4 | 920901 | 4.3 | Passes | 483 | 0 | 1,345 | 655 | 4.96 | 1.21 |
| 2c8f3f52 | 920901 | 5.3 | **Fails**: refusals, downswitch share, check 10 | 597 | 0.05% | 1,263 | 753 | 4.87 | 0.89 |
| 2c8f3f52 | 920901 | 4.9 | Passes | 561 | 0 | 1,244 | 745 | 4.77 | 0.93 |
| 1bae2d4 | 920902 | 4.3 | Passes | 498 | 0 | 1,288 | 680 | 4.90 | 1.16 |
| 2c8f3f52 | 920902 | 4.9 | Passes | 566 | 0 | 1,261 | 680 | 4.61 | 0.88 |
| 2c8f3f52 | 920902 | 5.3 | **Fails**: refusals | 605 | 0.02% | 1,293 | 1,033 | 4.97 | 0.88 |
| 1bae2d4 | 920903 | 4.3 | Passes | 501 | 0 | 1,290 | 640 | 5.31 | 1.29 |
| 2c8f3f52 | 920903 | 4.9 | Passes | 576 | 0 | 1,267 | 608 | 4.55 | 0.88 |

The median of the passing runs rose by a factor of 1.14; the goal is 1.5. Neither limit was searched finely: 1bae2d4 ran only at 4.3, and 2c8f3f52 at no scale between 4.9 and 5.3. Refusals are the criterion that both runs at 5.3 fail, while 99.9% of their sessions are smooth.

The only violation is of check 10: a link fell from 1,672 to 871 kbps during the fault, and the layers fit after 2,366 ms. No run broke check 9, and no run of 2c8f3f52 broke check 12.

`silent-zone.yaml` passes on 2c8f3f52 with seed 920903: no violation or refusal, 99.83% smooth sessions and a fault freeze of 2,801 ms at p99. veth was not run.

Earlier costs, not measured again: a forwarder at 78% took 1.07 ms per viewer and second on loopback (1bae2d4) and 0.83 ms on veth (9528287). The control plane of three zones took 0.45 cores, plus 3.0 ms per join and 90 µs per member and second.

## 5959dbc7 against 1bae2d4

`galemeet bench scenarios/school-hour.yaml --scale S --seed N`: real processes on loopback, on an idle 32-vCPU AMD EPYC VM, with default settings and new seeds, in this order. Each version ran a first scale, then a higher one if that passed and a lower one if not. No run was reported invalid. Smooth viewers per core is `peak_smooth_viewers` / 9. `vcpu_wait_s`, the time that the vCPUs waited for the host, covers both runs of a commit and seed.

| Commit | Seed | Scale | Result | Peak smooth viewers | Per core | Smooth sessions | Refused | First frame p99, ms | Fault freeze p99, ms | Forwarder cores | Control cores | `vcpu_wait_s` |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1bae2d4 | 9300011 | 4.5 | **Fails**: smooth share, refusals, first frame | 4,550 | 506 | 97.62% | 2.26% | 1,687 | 703 | 5.35 | 1.36 | 112.27 |
| 1bae2d4 | 9300011 | 4.2 | **Fails**: refusals | 4,188 | 465 | 99.89% | 0.02% | 1,326 | 678 | 5.08 | 1.28 | |
| 5959dbc7 | 9300011 | 6.1 | **Fails**: check 9 (109 violations), smooth share overall and per cohort (86.28%), refusals, first frame | 6,113 | 679 | 97.43% | 2.07% | 15,523 | 743 | 5.71 | 1.13 | 15.45 |
| 5959dbc7 | 9300011 | 5.7 | Passes | 5,872 | 652 | 99.94% | 0 | 1,234 | 402 | 5.26 | 0.98 | |
| 1bae2d4 | 9300012 | 4.5 | Passes | 4,767 | 530 | 99.94% | 0 | 1,332 | 638 | 5.14 | 1.23 | 2.21 |
| 1bae2d4 | 9300012 | 4.9 | **Fails**: smooth share, refusals, first frame | 5,054 | 562 | 98.67% | 1.18% | 5,326 | 1,232 | 5.32 | 1.32 | |
| 5959dbc7 | 9300012 | 6.1 | **Fails**: check 9 (1 violation) | 6,209 | 690 | 99.94% | 0 | 1,332 | 547 | 5.47 | 0.99 | 2.20 |
| 5959dbc7 | 9300012 | 5.7 | Passes | 5,887 | 654 | 99.98% | 0 | 1,279 | 554 | 4.93 | 0.93 | |
| 1bae2d4 | 9300013 | 4.5 | **Fails**: refusals | 4,626 | 514 | 99.84% | 0.02% | 1,359 | 716 | 5.05 | 1.22 | 2.92 |
| 1bae2d4 | 9300013 | 4.2 | Passes | 4,187 | 465 | 100% | 0 | 1,269 | 696 | 4.37 | 1.18 | |
| 5959dbc7 | 9300013 | 6.1 | Passes | 6,205 | 689 | 99.98% | 0 | 1,323 | 578 | 5.24 | 1.00 | 2.16 |
| 5959dbc7 | 9300013 | 6.5 | **Fails**: refusals, first frame | 6,663 | 740 | 99.59% | 0.04% | 1,560 | 444 | 5.74 | 1.11 | |

The figure is the median over the seeds of each seed's largest passing run: **654** for 5959dbc7 (652, 654, 689), against a target of 750. 1bae2d4 has 530, 465 and no passing run on 9300011, where its vCPUs waited 112 s. Ranking that seed lowest gives a median of 465 and a factor of 1.41, which that wait may inflate. Against the 498 of the previous section, the factor is 1.31. Both miss the goal of 1.5. The scales are 6 to 9% apart, so neither limit is known more finely.

**Two of the three runs at scale 6.1 break check 9**, never below the base layer under overload. The 109 violations coincide with 15 s of vCPU wait, but the single violation does not: its run had 2 s of wait and met every other criterion. Only the summaries were kept, so the cause is unknown. No run of 1bae2d4 reported a violation, including its overloaded ones.

## Candidates, by gain

| # | Change | Gain in viewers per core | Basis |
|---|---|---|---|
| 1 | Budget: a surge slack in proportion to idle reservations, full cost at the layers that links carry, shedding during an outage, and the same capacity for the leader | Up to 24% on loopback | Measured ceiling |
| 2 | A right cost factor before the storm | 20 to 25% on veth, none on loopback | From the first refusals to the forwarders' limits |
| 3 | Control plane: fewer wake-ups, cheaper joins | None now; needed beyond scale 7, and a factor of 1.5 for 1,200 per core | Measured costs |
| 4 | One message per service, by cutting frames again for each service, also on narrow links | 10 to 12%: 54 to about 25 messages | 4.2 µs per message |
| 5 | Denser state and one plan for viewers with the same tiles | 11% on loopback and 14% on veth, if it halves that part | Profile; prefetching more gained nothing |
| 6 | Periodic service from half utilization | 4 to 8% | Measured |
| 7 | Feedback on request, 8 instead of 16 per second | 4 to 5% | Profile; it delays downshifts |
| 8 | `init_on_alloc=0`, an operator's choice | 4% | Profile |
| 9 | Polling every 4 ms | 1% | Measured |

On loopback, 1, 4, 5 and 7 together give about 1.6 times the baseline, and 1.5 needs each of the first three. 6 overlaps with 1, because a full loop is periodic already. On veth, all of them give about 1,150.
### Further runs of 527f4920

The same method on another idle VM, without a baseline. 527f4920 adds one change of the congestion controller.

| Path, scale, seed | Result | Per core | `vcpu_wait_s` |
|---|---|---|---|
| Loopback, 5.7, 9300021 | **Fails**: 2.8% refused, one late downshift, and 4 violations of check 9, with tiles frozen for about 5 s at 66.5 s | 642 | 20 |
| Loopback, 6.1, 9300012 | **Fails**: 0.8% refused, first frame 1,600 ms, one freeze of 233 ms at 72 s | 684 | 4 |
| Loopback, 11.4, 9300022 | Half refused. Over 99% of the others are smooth, and checks 3 and 8 hold. One freeze of 200 ms at 98 s **breaks check 9** | 674 | 1 |
| veth, 7, 9300024 | Passes; fault freeze p99 645 ms | 795 | 1 |
| veth, 7, 9300025 | Passes; 520 ms | 795 | 1 |
| veth, 7, 9300026 | **Fails** only check 9: one tile froze for 2,134 ms at 69 s on a forwarder that was not loaded | 811 | 1 |

Scale 5.7 therefore passes only on a quiet host. Three of the four runs with freezes have them 6 to 12 s after the kill, so the moves that follow a failover were the first suspect. [The causes](bugs/full-school-hour-freezes.md) were others.

## 6e25e7ef against 1bae2d4

The method is that of 5959dbc7, with a lower scale after each failure and no higher one after a pass. Every run is valid. "Withheld" is the steal time in vCPU-seconds.

| Commit | Seed | Scale | Result | Per core | Smooth sessions | Refused | First frame p99, ms | Fault freeze p99, ms | Forwarder cores | Control cores | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1bae2d4 | 9400011 | 4.5 | **Fails**: smooth share, refusals, first frame | 517 | 96.93% | 3.05% | 1,508 | 713 | 5.45 | 1.37 | 114 |
| 1bae2d4 | 9400011 | 4.2 | Passes | 476 | 99.78% | 0 | 1,436 | 713 | 5.25 | 1.29 | 18 |
| 6e25e7ef | 9400011 | 6.5 | **Fails**: check 9 (1), smooth share, enhancement, refusals, first frame, upshifts | 722 | 94.30% | 1.60% | 11,527 | 608 | 6.05 | 1.27 | 162 |
| 6e25e7ef | 9400011 | 6.1 | **Fails**: the same, with 2 violations | 588 | 82.30% | 0.31% | 3,573 | 1,062 | 5.62 | 1.16 | 372 |
| 6e25e7ef | 9400011 | 5.7 | **Fails**: first frame | 659 | 99.95% | 0 | 2,939 | 420 | 5.25 | 1.00 | 116 |
| 1bae2d4 | 9400012 | 4.5 | Passes | 531 | 99.77% | 0 | 1,383 | 1,017 | 4.74 | 1.18 | 3 |
| 6e25e7ef | 9400012 | 6.5 | Passes | 752 | 99.96% | 0 | 1,302 | 790 | 5.34 | 0.99 | 0 |
| 1bae2d4 | 9400013 | 4.5 | Passes | 525 | 100% | 0 | 1,211 | 739 | 4.70 | 1.20 | 2 |
| 6e25e7ef | 9400013 | 6.5 | Passes | 773 | 99.96% | 0 | 1,332 | 339 | 5.61 | 1.05 | 1 |
| 6e25e7ef, veth | 9400015 | 8 | Passes | 940 | 100% | 0 | 1,322 | 489 | 4.67 | 1.03 | 2 |
| 6e25e7ef | 9400016 | 13 | **Fails**: check 8 (1), check 9 (35). 98.4% of the admitted are smooth | 772 | 51.59% | 47.53% | 58,370 | 603 | 6.14 | 1.90 | 5 |

With the first seed ranked lowest, the medians are 752 and 525: 1.43 times. On the two quiet seeds the ratios are 1.42 and 1.47. One of those two misses the fault freeze's target of 0.6 s. `cpu-overload.yaml` passed on seed 9400014, with 99.9% of the admitted sessions smooth.

Three earlier runs with the same admission had 76 to 314 s of vCPU wait, and only their summaries were kept:

| Run | Result |
|---|---|
| `cpu-overload.yaml`, seed 9400004 | **Fails**: 49% of the admitted are smooth, and check 6 is broken. Whether by the share of repairs or by the order is unknown |
| veth, scale 8, seed 9400005 | Invalid |
| Loopback, scale 13, seed 9400006 | **Fails**: 593 per core, and 102 violations of check 3 |

## Missed targets

| Target | Reached | Measured approaches | Bottleneck | Next idea |
|---|---|---|---|---|
| 1.5 times 1bae2d4 on loopback | 752 against 525: 1.43 times | [Two pictures per service and padding](service-batching.md). [Admission up to the full CPU](full-cpu-admission.md). [The idle credit](idle-credit.md). An earlier third picture, and deferral on unstable links: [not kept](idle-credit.md#not-kept) | After the kill, the survivors use 89 to 96% of their cores, and single viewers [freeze](bugs/full-school-hour-freezes.md). Refusals begin near scale 6.9 | The cheaper loop below, which also shortens the delay behind those freezes |
| No lost base layer at twice the load | 35 freezes and one unanswered join, with 103% of the smooth viewers | [Cheaper retries](refused-joins.md), and [two fixes and one rejected attempt in the loop](bugs/full-school-hour-freezes.md) | Not traced in this run. The control plane used 1.9 of its 2 cores | Trace it with the details that check 9 now reports |
| 1,200 per core on veth | 940, in one run at scale 8 | [Two pictures per service and padding](service-batching.md), -29% CPU. [Sleeping in the kernel and smaller overheads](loop-overheads.md), -6%. [An early cost factor](full-cpu-admission.md). [io_uring, `AF_PACKET`, `AF_XDP` and cutting pictures again](loop-overheads.md#not-built) | The two control cores during the arrivals. At scale 9 the forwarders used 0.77 cores each and 89% of their limits, while acknowledgements took 3 to 4 s at p95 | Cheaper joins, below |
| 70% of the rooflines | Passing loads of [1,274 and 875](peer-comparison.md#third-series) per core on loopback, which is under half of the first version's [rooflines](large-scenarios.md#rooflines-and-costs-by-workload) on another VM | [Segmentation and padding](send-path.md), -40% and -20 to -25% CPU. [Joined audio frames, prefetching](forwarder-cpu.md). [Two pictures per service](service-batching.md), -20 to -24%. [Vector AES-GCM](vector-aes-gcm.md) | The kernel takes 64% of a loop, mostly per datagram. The roofline sends three pictures at once, which the scenarios' 100 ms forbid, and keeps no reserve | One pass for copying, AES and GHASH (1 to 3%), profile-guided optimization (1.5%), larger probe datagrams (1%) |
| First frame within 1 s at p99 | 1.30 to 1.33 s | [Earlier keyframe requests, lower first layers, earlier probes, DTLS False Start](first-frame.md): at most -106 ms. [The answer before the snapshot](join-cost.md). [Longer commit groups and `SCHED_BATCH`](idle-credit.md#not-kept): no gain | The 1% of discarded acknowledgements, six round trips on mobile links, and keyframes 500 ms apart. At the limit, the control cores add 0.2 s | Send the SDP answer before the commit |
| Half of the CPU time per join | [27% less](control-plane-cpu.md#against-1bae2d4). An idle member fell from 92 to 40 µs per second, which meets its target | [X25519, deferred deltas, a larger heap](join-cost.md). [Timer slack, paced commit groups, stack growth](control-plane-cpu.md). [Longer commit groups, `SCHED_BATCH`](idle-credit.md#not-kept) | A flat profile: context switches 13%, TLS handshakes 11%, WebSocket writes 9%, Go's monitor thread 9%, the store's log and apply 10% | Send clients to the meeting's owner, which saves the proxy and a second parse (over 10% of a gateway) |

[peer-comparison.md](peer-comparison.md) has the ratios to other SFUs.
