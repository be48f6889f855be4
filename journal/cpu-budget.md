# One budget of CPU time and egress decides admission

## Problem

The CPU capacity was the committed rate divided by the utilization, and at least twice the committed rate while that could not be measured. Each admission raised it, and cameras that were off looked like spare CPU. `camera-surge.yaml` admitted all 3,922 sessions and none was smooth. The leader's smoothing, overruling and guarantees only hid the noise of that estimate.

## The cost model

Real processes on a 32-vCPU AMD EPYC VM shared with other work: one pinned forwarder core, no admission limit, load rising for 50 s, one run per workload. Rates are per viewer and second, at 70 to 90% utilization.

| Workload | Messages | Sent datagrams | Received datagrams | CPU beyond 0.2 cores, µs | Model, µs |
|---|---|---|---|---|---|
| Lecture | 47 | 221 | 22 | 600 | 640 |
| Lecture, base layer only | 40 | 80 | 19 | 330 | 340 |
| School mix | 59 | 286 | 42 | 830 | 820 |
| School mix, base layers only | 44 | 167 | 32 | 560 | 550 |
| Gallery of 25 | 125 | 780 | 60 | 1,900 to 2,100 | 1,880 |
| Tutoring | 44 | 212 | 216 | 1,070 | 1,120 |

The model was fitted to these runs: 130 µs per viewer, 2.05 per sent and 2.55 per received datagram, and 2 ms per handshake. A busy loop spends another 0.2 cores whatever its load, so capacity is not proportional to 1 / utilization. `fleet-capacity.md` found that bits alone predict the cost. That holds for one mix, but base-only service costs 67% of the CPU for 44% of the bits.

Messages predict a little better (3.6 µs each, 1.7 per datagram), but are left out on purpose. They are the engine's choice, so a cheaper engine, or segmentation turned off, would not show in the calibration.

The calibration uses the CPU time of the whole process. Handshakes, relays and gRPC run on other threads but on the same cores.

## Calibration

Runs below are halved copies of the scenarios (one core per forwarder) on 8-vCPU AMD EPYC VMs.

| Version | Result |
|---|---|
| Median of 5 ms of sending at the start | Capacities of 800 to 1,590 Mbit/s on cores that carry about 1,400. All processes start together |
| Fastest round of 100 ms | 1,210 to 1,690. The time is 0.87 or 1.2, probably with the sibling thread idle or busy, and did not predict the cost under load |
| **The same, but never faster than the reference core** | Only delivered work raises the capacity |
| Samples weighted by the square of their load | A forwarder with cameras off drifted from 1,260 to 1,490 in 30 s. The error of the polling share is systematic, so no weight above zero is safe |
| **No weight below 25% load** | No drift |
| Memory of 6 s at half load | Waiting clients filled each peak of the estimate: 660 viewers became 684, at up to 94% utilization. It is now 16 s |

## Slack

| Limit of base costs for joins, in capacities | Scenario | Result |
|---|---|---|
| 0.85 × (1 − largest forwarder's share) | `full-fleet-failover` | The reserve was exact, so any dip refused re-homing: fault freeze p99 of 8 and 13 s |
| **The same × 0.9** | | p99 of 0.58 to 0.94 s in 8 runs, no base-layer freeze |
| 0.85 × 0.9, with two forwarders | `camera-surge` | 630 to 745 admitted; 6 of 10 runs had 1,800 to 19,000 base-layer freezes |
| **The same × 0.85** | | 490 to 580 admitted, before the start measurement was bounded; 0, 0, 0 and 11 freezes |

A surge costs 0.2 to 0.3 cores more than its steady state for 4 s: every new camera sent a keyframe, and all three layers until its demand had fallen. The VMs' cores also became 30 to 70% slower for seconds. The scenario's minimum of admitted sessions leaves no room for more slack.

The 15% is a minimum of the base reserve, not a lower limit for everything. The school hour's seven forwarders keep 14% anyway, and its full cost binds first.

## Beyond capacity

On a quiet 32-vCPU AMD EPYC VM without AVX-512, with 90% of the CPU as capacity, one run each:

| Run | Result |
|---|---|
| `camera-surge.yaml`, `full-fleet-failover.yaml` | Pass, with 1,182 and 3,475 admitted |
| `cpu-overload.yaml` | 791 per core on 3.63 of 4 cores, and one base-layer freeze |
| `school-hour.yaml --scale 5.2` | No violation, 2 of 5,593 refused, 584 per server core |
| At 6.5 | 2,144 base-layer freezes, nearly all on one forwarder 11 s after the kill |
| At 9 | 214 re-homing members refused, 215 base-layer freezes |

The loops ran at 90%, not at the intended 85%: relays of split classes come on top, and a fuller loop batches more, which the calibration credits. The capacity is now 85% of the CPU, with unchanged limits of base costs. The reserve also opened to 2,000 waiting joins in the same instant as to the failed forwarder's members. It now opens to joins 3 s later.

In two simulated seeds in which one of two forwarders dies, a base capacity of 0.75 instead of 0.85 removed the freezes of one. It was not taken: `full-fleet-failover.yaml` would admit under its minimum.

## What was not the budget

- **Proactive copies.** The first guess for the freezes of `camera-surge.yaml` was an underestimate of galleries. Delivered work was 25% above the reservation, but the excess was 60,000 retransmissions per second on links that lost 1,000. The surge had made every repair late, which started copies for 30 s. A loop above 85% now sends none.
- **A NaN.** Split classes under an egress limit froze in 10 of 12 simulated seeds. The guess was unreserved relays. The loop's utilization had become 0 / 0. After that fix, 3 of 24 seeds had one or two short freezes.
- **Reserved relays.** One page of base layers per other forwarder was reserved for a while (`f582adb`), and removed. A refused join extends its class to forwarders that may admit nobody, and nothing can refuse the cost of that. On simulated slow cores it took the whole failover reserve. Relays count as measured, and the slack covers their growth.
- **Unwatched layers.** A camera that came on started with three layers. The forwarder now announces a demand of one layer while the camera is off. Before, 3 of 6 runs of `camera-surge.yaml` with the final slack had freezes.

## One number for placement

Placement could have carried all four dimensions. Instead a forwarder reports each meeting's share of its scarcest limit, scaled to kbps. The sum of those maxima is at least the true maximum, so placement errs on the safe side, and its search stays scalar. The forwarder's own check is exact.

The base reserve needs the size of the fleet, which forwarders do not know, and joins do not pass the leader. It travels in each assignment. Epochs are store revisions, so the newest assignment of any meeting has the newest reserve.

## The resulting costs

| Cost per second | CPU time on the reference core, base / full | Egress in kbps, base / full |
|---|---|---|
| Viewer with `slot_layers` `[2]` | 0.30 / 0.61 ms | 232 / 1,372 |
| Each further slot at layer 0 | 0.06 ms | 170 |
| Transport that can publish | 0.08 ms, in the full part only while a source is on. The first two of a meeting add 0.38 ms | |
| Relay, as measured | 1.25 ms per Mbit/s | Its rate |
