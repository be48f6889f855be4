# Meetings leave a starved forwarder without a freeze

## Problem

`hot-forwarder.yaml` halves one forwarder's CPU and allows a main-tile gap of 300 ms at p99. About 140 viewers move, so p99 is the second worst of them. It was 933 ms on seed 101.

The first guess was that the throttle freezes viewers before the move. The timelines showed otherwise. Layers were shed after 150 ms, and pictures stayed within their deadline for another 700 ms. The move then started 1.2 s after the throttle, and the old forwarder stopped serving viewers for 400 to 700 ms: the move itself is its heaviest work. The scorer and the throttle follow the specification.

## Steps

Real processes on a 32-vCPU AMD EPYC VM with AVX-512, shared with other work. The workload is a 24 s copy with 4 pinned forwarders, 11 classes and one workshop of about 90 cameras, whose forwarder is throttled. Each figure is one run, on seeds 101 to 104. The steps are cumulative, and runs of one build differ by up to 400 ms, so only the trend is reliable.

| Step | Migration freeze p99, ms |
|---|---|
| Start | 1,300 |
| Relief at once, main tiles first, relay messages in shared datagrams | 1,000 (p90 fell from 933 to 267) |
| The successor reports the tiles that it has taken over (`planned-move-handover.md`) | 233, 233 |
| A late service sends the main tile's backlog before it skips to a keyframe | 367, 500, 633, 867 |
| Send rounds of 40 ms; no thumbnail relays while the services are late | 467, 500 |
| The successor replays the main tile | 233; 133 with a pre-faulted heap of 128 MB |
| No thumbnail relays while starved; receive rounds of at most 40 ms | 167, 267, 233 |
| No replay on narrow links unless the client asks; a heap with huge pages | 367, 500 |
| A relay of a publisher's old stream no longer causes a subscription to its new one | 167, 267 |

The third row was luck and the fourth no regression: later traces showed stalls that have nothing to do with that step.

## What the traces showed

- Relief waited for the smoothed utilization to pass 75% and for the next load report. A process that stays late and gets under 80% of the CPU time that it used before cannot catch up, so it now reports saturation at once. Moves start 300 to 450 ms after the throttle, or later if the loop copes at first.
- During the move, one round of receiving took up to 131 ms of CPU, against 1 ms of sending. The forwarder replayed up to 1.2 s of each stream to its successors, and subscribed to 58 moved publishers whose thumbnails it had no time to send.
- Lateness was the wrong condition for refusing that work. Commands arrive just after a round of sending, when nothing is late. The condition is now starvation within the last second.
- One relay datagram cost about 16 µs to send, and most carried a 30-byte subscription, status or placeholder. Relays took a third of the throttled CPU.
- A stall let up to 2.7 MB of relay messages queue up, and a garbage collection then took about 25 ms of CPU, or 130 ms under the throttle. An overload now doubles GOGC for 3 s. That was not measured alone.
- Stopping and continuing the process takes about a tenth of its quota.

The cost: thumbnails on a starved forwarder are late or pause until their viewers have moved, which takes about a second. Before, all tiles did.

## Re-homing on saturated machines

Utilization counts denied time, so a forwarder on a saturated host measured a capacity below its own load and refused re-homing members (`node-faults.yaml`, seed 7303). Their limit now follows the CPU time that the process really uses: none below 70% of its cores, and 1.3 times the extrapolated capacity above. The egress limit still applies. Unit tests cover it. Seed 7303 now passes on 6 cores, but those were no longer saturated.

## Results

One run per seed, on the same machine, with the builds that followed the last step. Every run is valid and passes. Seed 203 had been used for tuning.

| Workload | Seeds | Migration freeze p99, ms |
|---|---|---|
| The whole fleet and population in 43 s, on 13 pinned cores | 203 to 207, 209, 210 | 267, 267, 200, 233, 34, 300, 267 |
| `hot-forwarder.yaml`, fully pinned | 207 | 300 |

The margin is at most one picture in most runs, so some seeds will fail. Two kinds of gap remain:

- A packet is lost just after the throttle, and the keyframe of the downshift arrives before the late forwarder's repair. Serving sessions with a NACK first is the next idea.
- A gallery on a narrow link gets 25 keyframes while its old forwarder stalls.
