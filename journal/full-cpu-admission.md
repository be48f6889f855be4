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

## Open

- Three of the 11 school hours had 1 to 3 base-layer freezes. They were not traced.
- Check 9 does not know the order of degradation, and counts a withheld tile as frozen.
- Base costs are nominal. They bind together with full costs in a school, so a saving in base datagrams needs new rates in `cost.go`.
