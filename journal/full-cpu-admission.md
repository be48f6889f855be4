# Admitting to the CPU that exists

## Problem

The school hour [refused joins](school-hour-bottlenecks.md) at scale 4.4 on loopback and 5.0 on veth, with a fifth to a third of the forwarders' CPU idle.

Figures are from real processes on idle 32-vCPU AMD EPYC VMs, one run each, with a temporary log line per load report. **No school hour here passes every criterion**: each was run at or beyond the limit, to see which one binds.

## The ceiling

Without any CPU limit, on 74a95be9 and seed 381002:

| Path, scale | Cores used per forwarder, before and after the kill | Smooth | Enhancement ratio | Base-layer freezes |
|---|---|---|---|---|
| Loopback, 5.7 | 0.88, 0.93 | 91% | 0.917 | 0 |
| Loopback, 6.4 | 0.93, 0.97 | 76% | 0.858 | 0 |
| veth, 7.4 | 0.80, 0.88 | 98% | 0.947 | 2 |

I had expected base layers to fail first. Smoothness did, because the same classes bore all shedding.

## Changes

| Change | Effect by itself |
|---|---|
| Base capacity 88% instead of 76.5%, with surge slack only for idle reservations; running meetings may use half of `failover_reserve` in it | By arithmetic, 18% more base cost for a school, and 5% more for idle galleries. The reserve survives a CPU that becomes 20% slower, no longer 45% |
| Capacity 95% instead of 85% | 12% by arithmetic. With 90%, scale 5.2 refused 1.9% while 99.9% of the admitted were smooth |
| Full cost at the delivered share | Delivered work was 91 to 95% of the reservation |
| Unless joins wait, the join level opens with the failure and outlasts the restart | Not measured alone. No class split on veth |
| Shedding ranks rotate once per second of shedding | At scale 10.4, 39 sessions had too few enhancement layers without it, and none was listed with it. The run without it also had more load, so this is weak evidence. It costs keyframes, and every viewer changes layers in a long shortage |
| A handshake counts 0.55 instead of 2 ms as delivered work | With 2 ms, the factor was 0.87 in a storm and 1.09 to 1.20 afterwards, and the fleet ended up to 112% full. That, not the kill, was most of the factor's rise. With 0.55 ms and a cheaper engine: 0.91 and 0.88 |

| With the cheaper engine, seed 382101 | Peak smooth viewers per server core | Refused | Smooth of the admitted | Base-layer freezes |
|---|---|---|---|---|
| Loopback, scale 6.6, fixed share 0.2 | 742 | 2.6% | 99.8% | 3 |
| The same, 0.3; the host withheld 16 vCPU-seconds | 734 | 5.5% | 99.8% | 0 |
| Loopback, scale 13.2, 0.3 | 702 | 55% | 99.8% | 0 |
| veth, scale 9, 0.3 | 1,027 | 1.9% | 99.99% | 0 |

## A right factor early in the storm

In the last row, no forwarder refused anybody and the fleet ended 70% full. The leader refused new meetings, because the factor was 0.78, 0.70 and 0.65 at 13, 16 and 20 s, and 0.50 in the end. A sample scaled the previous factor by used over expected CPU time. Half of both is fixed, so each sample kept half of the old error. It is now solved for the factor.

The logged means of that run, solved again:

| Fixed share of a core | 13 s | 16 s | 20 s | 59 s |
|---|---|---|---|---|
| 0.2 | 0.63 | 0.64 | 0.59 | 0.52 |
| **0.25** | 0.55 | 0.58 | 0.55 | 0.50 |
| 0.3 | 0.45 | 0.52 | 0.50 | 0.48 |

With 0.3, galleries at half load would look 25% cheaper than they are. The share stands for batching more than for polling. This last step has no run of the school hour on real processes.

A measurement on the real path at the start was not built: a forwarder can only send to itself, which never passes its network card.

## Beyond the reserve

A member that did not fit lost all media, even audio. Preemptible members now give up thumbnails, then the main tile, then the transport, teachers last. In simulated `random-overload` seed 5100025, refused re-homings fell from 267 to 0, and smooth sessions rose from 47 to 90%. The higher limits alone gave 35 and 12%. In that first version, the first re-homed members kept 25 tiles while later ones had none. They now share the shortage.

Of 60 seeds from 5100000, the same 3 fail before and after the higher limits; each loses one of two forwarders. With a fixed share of 0.3, a fourth had one freeze after a throttle in a fleet of two.

## The base limit is back at 76.5%

c32314b7 passed two fault tests only with lower bounds: a CPU that slows by 19% instead of 30%, and half the slack for re-homing. A second reviewer found that weaker. Both bounds are restored, with the earlier base limit and the whole `failover_reserve` for base costs. That limit already holds most of a surge, so `surgeSlack` is 0.05 instead of 0.2, which keeps idle galleries at the tested 73%. The figures above are from before that, and up to 18% too high for it. The next gain must come from cheaper base layers.

## What the unused CPU time consisted of

Seed 930101 on a51b1ef9, idle 32-vCPU AMD EPYC VM, one run each. Costs are per forwarder, in reference cores.

| Run | Viewers | CPU | Work | Base cost (idle part) | Limit for joins |
|---|---|---|---|---|---|
| Scale 5.6, full, before the kill | 818 | 0.80 | 0.61 | 0.49 (0.06) | 0.50, then 0.45 after the kill |
| Scale 6.5, raised limits | 937 | 0.88 | 0.68 | 0.56 (0.07) | |
| The same, forced to base layers | 938 | 0.64 | 0.48 | 0.56 (0.07) | |
| Forced to base layers after the kill | 1,107 | 0.77 | 0.57 | 0.67 (0.08) | |

**I expected the nominal base costs to be too high. They are right**: without their idle part they equal the work of base-only service within 4%, at the same CPU time per unit of work. The rates in `cost.go` are unchanged.

| Part of the 0.30 idle cores at scale 5.3 | Cores | Recovered |
|---|---|---|
| The killed forwarder's viewers, at full quality | 0.12 | No. With 0.88 before the kill, the survivors shed half of the enhancement layers, and only 84% of the sessions were smooth |
| Idle reservations: three quarters cameras, the rest tiles | 12% of the base cost | No: promise 4 needs them |
| Calibration error. The factor rose from 0.94 to 1.03 after the kill, which refused the rejoins | 0.07 | Yes |
| Receiving the speakers' enhancement layers, counted as base cost | 9% of the base cost | Yes |
| Imbalance | Under 0.01 in a full fleet | |

Smoothness therefore limits the school hour to about 0.86 cores before the kill, and admission now stops there.

## The changes

Only their sum was measured on the school hour: the runs that were to separate them had a starved host. Their single effects are arithmetic or simulation.

| Change | Reason | Effect by itself |
|---|---|---|
| CPU time is proportional to work from 70% load | CPU time over work was 1.29 to 1.35 at every load from 0.6 to 0.96 on loopback. A fixed share of 0.25 made a loop at 60% look 20% cheaper than at 90% | A stable factor, but 8% **less** base cost admitted |
| Base capacity 85%, with `surgeSlack` 0.17 | 0.9 × 0.85 × 1.3 < 1, so the reserve still survives a CPU that is 30% slower. Idle galleries stay at 73% | 9% more for a school |
| The speakers' enhancement layers may exceed the base limits by a tenth | Below | 9% more |
| While the reserve is in use, running meetings keep the cost factor of before the failure, within `failover_reserve` | Shedding and re-homing raise the factor by 5% on loopback and 14% on veth | That much after a kill |
| The report uses an estimate from light load | On veth the leader refused at 10 s with a factor of 0.95, where 0.60 was right | The reported factor at 10 s is 0.65 |
| Growth counts at a member's marginal cost | A class of 8 costs 20% more per member than a further member adds | Refused new meetings in three simulated school hours: 41, 11 and 40 became 30, 3 and 20 |
| A join counts 1.2 instead of 0.55 ms | 100 joins per second cost one forwarder 1.25 ms each. The earlier comparison with 2 ms was confounded by the fixed share | `crash-of-a-full-core` passes again |
| A single forwarder keeps the minimum base reserve only for idle costs | Nobody can re-home to it | 14% more base cost in `forwarder-crash-20k.yaml` |

### The speakers' enhancement layers

A loop that sheds still receives every layer, because demand follows the tiles. Once that cost and the active base costs exceed the base capacity, the forwarder demands only base layers. That takes about 3 s, so only a tenth of a limit relies on it; dropping the cost entirely would put a fleet of three with tutoring sessions at 99% during a failover. It also bounds breakout rooms: in a simulation with rooms of two, the forwarder fell from 0.98 to 0.49 cores. It applies to all meetings at once, since hardly any enhancement layer is sent at that load.

## Runs

74d808f2 with the temporary log, on one idle VM, in this order. **The same VM was 26% slower in the first run than in the fourth**, which is more than these changes gain.

| Run, seed | Cost factor | Result | Smooth per core | Refused | Fault freeze p99 |
|---|---|---|---|---|---|
| Loopback 6.5, 930103 | 1.11 | Fails on refusals, at 0.86 cores. No violation | 642 | 20% | 715 ms |
| veth 9, 930103 | 0.65 | Fails: 31,951 freezes, one of 2.8 s at 70 s | 676 | 3.4% | 815 ms |
| `forwarder-crash-20k.yaml`, 930103 | 0.86 | **Invalid**: generator 541 ms late. 20,085 viewers on 11.2 cores | | 5.2%, by the full limit during the arrivals | 1,265 ms |
| Loopback 6.0, 930104 | 0.88 | **Passes**, 84% full | **696** | 0 | 461 ms |
| veth 9, 930103, receive threads at nice -20 | 0.56 | Fails: 3 freezes of 233 ms at socket drops, first frame 1,521 ms | 1,059 | 0 | 779 ms |
| Loopback 13, 930103 | 1.05 | Fails: checks 3, 8 and 9 | 546 | 60% | 926 ms |
| `camera-surge.yaml`, 930103 | 1.06 | Passes | | | |

Of `random-overload` seeds 5100000 to 5100026, four failed. 5100013 and 5100015 have a throttle and fail on a51b1ef9 too. 5100024 suspends three tiles for 0.7 s on one narrow link, at 48% load. In 5100020, members whose planned move lost its target after the hand-over could not become preemptible, and stayed frozen. That is fixed.

## Open

- **750 on loopback needs a cost factor of about 0.9.** A full fleet holds about 715 viewers per core divided by the factor, and a run without refusals a few percent less. I concluded that admission had no more to give, [which was wrong](idle-credit.md).
- **Freezes on veth.** Both runs with default settings on a quiet host, at scale 8 on a51b1ef9 and at 9, froze 800 or more sessions for over 1 s, and repairs on clean links broke check 6. One forwarder with 1,230 viewers alone does not show it. The receive threads run for 10% of the time and wait for a harness core for 26%, with or without nice. I suspect that their wait fills a forwarder's send buffer. They now run under `SCHED_FIFO`, which lowered that wait from 18% to 0 with one forwarder. No school hour has run with it, and the veth baseline predates it.
- **Twice the load saturates the two control cores** with about 1,000 refused admissions and 400 refused extensions per second. The forwarders were at 78%. [refused-joins.md](refused-joins.md) continues this.
- `forwarder-crash-20k.yaml` fits only after the storm: the full factor is 0.86 during 800 joins per second, and 0.77 afterwards. Its 16 harness cores did not carry all viewers either.
- Three of 11 earlier school hours had 1 to 3 base-layer freezes. They were not traced.
