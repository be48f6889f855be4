# Meetings move while a fence is confirmed

## Problem

The school hour's [fault freeze](school-hour-bottlenecks.md#the-fault-freeze) rose from 0.6 s at p99 on 476af7e to 0.9 to 1.15 s, and its median by 120 ms.

## Causes

Two traced runs of 74a95be at scale 4.8, as real processes on an idle 32-vCPU AMD EPYC VM, with seeds 880203 and 381003:

| Step, ms after the kill | 880203 | 381003 |
|---|---|---|
| From the decision to fence until the expiry | 82 | 39 |
| New assignment | 513 | 413 |
| `adopt` leaves the gateway, median | 648 | 572 |
| Freeze p50, p99 | 714, 1,064 | 681, 947 |

- **6ecc812 [raised the suspicion timeout](bugs/short-stall-fences-forwarder.md)** from 0.8 leases to a whole one. The fence's commit and its two rounds of confirmations had been hidden in the rest of the lease, and now followed it. The packet simulator still fences at 0.75 leases, which is why it showed no regression. This comes from the code and that entry's figures, not from a bisection.
- The gateways need 135 to 160 ms from the assignment to `adopt`, on busy control cores.
- The tail is in lectures on full successors. In one, every keyframe was followed by a gap of 150 to 200 ms, which counts as further freeze. In the other, some viewers started only at the second keyframe. A log of all cursor pauses showed none of that size at the fault, so my guess of a paused cursor was wrong.

## Options

| Option | Assessment |
|---|---|
| The earlier timeout | Stalls of 260 ms would fence forwarders again |
| Fence a late forwarder whose port refuses connections | Helps after the crash of a process, but not of a machine |
| **Abandon an overdue forwarder when its fence is requested** | The mechanism exists for lost zones. Detection is unchanged. Each meeting needs a second assignment, and each client a second message |
| One admission message per meeting | Not built: commands and their answers already share batches |

In 30 simulated crashes (`TestCrashedForwarderIsReplacedSoonAfterItsLeaseExpires`), the successor is assigned after 382 ms at the median and at most 421 ms, and the lease expires after 436 and 495 ms.

## Real processes

The school hour at scale 4.6, shortened to 36 s, with all arrivals within 25 s and the kill at 30 s. The versions alternated on an idle 32-vCPU AMD EPYC VM, and no run had a safety violation. The second version also has the [control plane's savings](control-plane-cpu.md) and the unmerged [start at the base layer](first-frame.md).

| Seed | Version | vCPU-seconds withheld | `adopt`, median | Freeze p50, p99 | First frame p99 | Refused | Control cores |
|---|---|---|---|---|---|---|---|
| 772001 | 601d6a0 | 162 | 763 ms | 894, 1,381 ms | 14,120 ms | 9.6% | 1.81 |
| | New | 1 | 413 | 481, 816 | 1,198 | 0 | 1.52 |
| 772002 | 601d6a0 | 1 | 511 | 569, 699 | 1,516 | 0 | 1.72 |
| | New | 1 | 473 | 536, 665 | 1,141 | 0 | 1.52 |
| 772003 | 601d6a0 | 33 | 668 | 689, 1,016 | 4,677 | 0.6% | 1.81 |
| | New | 50 | 505 | 568, 912 | 1,233 | 0.04% | 1.55 |

A failed sampling script may have left another benchmark starting beside the first and the fourth run.

**The target of 0.6 s at p99 is missed.** The remaining tail has mobile viewers of lectures, publishers with a round trip of 70 ms, and viewers who start at the second keyframe. The cost of the second assignment with 20,000 viewers was not measured.

## A closed port, and one message per meeting

Two options of the table above were built later.

- **A closed port.** When a gateway's control stream ends and the next connection is refused, it tells its zone controllers. They then call the forwarder overdue after 150 ms without a renewal instead of 400 ms, unless it has renewed since. A firewall that refuses connections therefore fences nothing by itself. The fence still waits for the lease, while the meetings move. A first version took the end of the stream as enough; a gateway that resumes from a pause would have accused every forwarder.
- **One message.** The commands of one step of a meeting now leave in one batch, the forwarder answers them in one, and the owner handles those in one task.

Real processes on four shared cores, with about 150 viewers on the failed forwarder and one run per cell. A pause closes no port, like the loss of a machine, so its columns show the second change alone.

| Seed | Kill, before: freeze p50, p99 | After | Pause, before | After |
|---|---|---|---|---|
| 511 | 501, 529 ms | 303, 340 | 571, 599 (invalid) | 566, 604 |
| 512 | 525, 566 | 261, 299 | 559, 597 | 561, 600 |
| 513 | 571, 638 | 339, 450 | 571, 672 | 530, 659 |

The closed port gains about 0.23 s. The single message gains nothing measurable at this load. **The loss of a machine still costs a whole lease.**

On an idle 32-vCPU VM, a passing school hour at scale 6.0 (seed 930104) then had 461 ms at p99. Runs at 6.5, with 20% refused, and at 9 on `veth` had 715 and 779 ms.
