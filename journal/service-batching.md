# Fewer services and messages per viewer

## Problem

A school-hour viewer cost 50 to 57 messages per second, at 4 to 5 µs each, against 10 to 24 in the [roofline](school-hour-roofline.md).

## Counts

Simulation of 609 viewers with the meetings and links of `school-hour.yaml` on one loop, seed 2, with temporary counters and a fixed utilization as the policy's input. Rates are per viewer and second.

| Estimate over the layers' rate | Share of viewers | Before, at 90%: services, messages, padding | After, at 80% |
|---|---|---|---|
| Over 4 | 78% | 18, 40, 9% | 15.5, 20, 19% |
| 2 to 4 | 9% | 32, 55, 8% | 24, 29, 18% |
| 1.4 to 2 | 7% | 36, 74, 7% | 37, 45, 14% |
| Under 1.4 | 6% | 45, 137, 0.1% | 46, 92, 5% |

**The periodic service of 60 ms halved the services but saved only a fifth of the messages**, because 9% of padding could not make two pictures one size.

| Policy | Services | Messages | Received feedback | Egress, kbps | Missing audio, s/h |
|---|---|---|---|---|---|
| Before, at 60% | 32.4 | 56.6 | 16.1 | 1,586 | 0.75 |
| Before, at 90% | 22.1 | 49.7 | 16.1 | 1,598 | 0.84 |
| One picture, at 40% | 32.4 | 59.9 | 16.1 | 1,554 | 0.74 |
| Two pictures, 11% of padding | 19.6 | 36.4 | 15.8 | 1,655 | 1.57 |
| Two pictures, 18% of padding | 19.7 | 27.2 | 15.8 | 1,782 | 2.09 |
| The same with RED after any loss, and no wait for repaired audio | 19.7 | 27.0 | 15.8 | 1,786 | 1.45 |
| Three pictures, with both | 15.8 | 24.0 | 11.9 | 1,826 | 3.24 |

## Decisions

- **Services follow the main tile's pictures, not a timer.** Two pictures then wait for at most 33 ms instead of 60, and the viewers of a lecture fall into two phases by themselves.
- **The third picture is only for a loop that is about to shed layers.** Its thumbnails would miss the 100 ms of `class-capacity.yaml`, and a lost audio packet can rarely be repaired within 200 ms.
- **Padding is proportional to each link's spare capacity**, instead of all or nothing at 1.4 times the layers' rate.
- **Frames are not cut again.** That would save at most 4 of a wide link's 20 messages and a few percent of egress, for about a quarter more datagrams, which cost more on loopback. It would also change source positions, the retransmission history and check 6.
- **No feedback on request.** Firefox lacks it, and Chromium does not offer it. Browsers report only after new packets, so three pictures per service give 11 reports per second anyway.

A first version started RED also for Firefox, which had not negotiated it and played no audio at all. Only the browser test with a forced policy showed that.

## CPU time

Real processes on a shared 32-vCPU AMD EPYC VM with AVX-512: the same 609 viewers on one pinned core, with the policy of 80% utilization. Cells are ms per second from a profile of 10 s, one run each. The machine's speed varies by 10% between runs; `recvmmsg` does the same work in each, and shows that.

| Version | Path | Total | `sendmmsg` | `recvmmsg` | Services in user space | Events to the gateways |
|---|---|---|---|---|---|---|
| Before | Loopback | 765 | 404 | 48 | 157 | 13 |
| Two pictures and padding | Loopback | 616 | 287 | 44 | 141 | 12 |
| Before | veth | 546 | 166 | 47 | 157 | 15 |
| Two pictures and padding | veth | 480 | 108 | 49 | 144 | 17 |
| Also the changes below | veth | 416 | 99 | 51 | 116 | 8 |

I had expected half the services to halve their cost. Most of it was cache misses that the prefetching had not covered:

- **Go's nil check of an array pointer loads the array's first line.** That was one miss per slot for the retransmission history, which is now a slice.
- Each service followed source, stream list, stream and log for every slot, and the session's protobuf parameters for audio. It now has four prefetch stages, only for bound slots, down to the log entries.
- Each received datagram had two map lookups by address. A direct-mapped cache precedes the map.
- Wide links are allocated every 133 ms instead of after each feedback: 21 to 12 ms.
- Routine viewer statuses wait for the maintenance, so that they share one write.

Temporary switches, drawn at random every 250 ms for 85 s on veth at 39% utilization, ±0.8%:

| Switch | CPU | Kept |
|---|---|---|
| Three pictures instead of two. The switch acts up to 133 ms late, so this understates it | -5.1% | From 88% utilization |
| Polling every 6 instead of 3 ms | -4.7% | 4 ms, which the pacer tolerates |
| Rounds of sending of 4 instead of 1 ms | -1.0% | Yes |
| `nanosleep` instead of a Go timer | -5.6% | No. A full loop rarely sleeps, and the runtime would read the gateways' commands only every 10 ms |
| Batches of 256 instead of 96 KB | +1.1% | No |
| Prefetching payloads for every viewer | 0.0% | No |
| No prefetching for received datagrams | +6.5% | No |

## At the admission limit

f306f0f7 against the version without the rule for unstable links below. Real processes on an idle 32-vCPU AMD EPYC VM, alternating, seeds 5201 to 5203. Four forwarders ran side by side for 45 s, each offered more viewers than it admitted, so these are costs and no passing loads.

| Workload | µs per viewer and second, before | After | Admitted per core, median | Picture delay p99, ms |
|---|---|---|---|---|
| School hour, loopback | 1,102, 1,057, 854 | 808, 754, 634 | 758 to 969 | |
| School hour, veth | 719, 737, 668 | 517, 527, 476 | 1,080 to 1,422 | |
| Lecture, loopback | 703, 733, 650 | 584, 546, 514 | 1,221 to 1,414 | 86-116 to 78-85 |
| Class, loopback | 1,151, 1,129, 1,046 | 894, 904, 850 | 729 to 856 | 72-76 to 83-84 |

The forwarders then used 71 to 80% of their cores. In one `school-hour.yaml --scale 5.4` on loopback, `sendmmsg` had 49% of their samples, `recvmmsg` 9%, AES-GCM 7% and relays under 2%, also after the kill. So relays were left alone. Loopback's work per datagram is now the largest part, and only larger datagrams would lower it.

On the shared VM, one run each, 440 members of meetings of 2 took 632 instead of 698 ms per second, of which 47% is input. Their memory is unchanged. Galleries of 25 need 80 instead of 110 messages in the simulator, half of them on narrow links; a real run resolved no gain.

## Unstable links

That version made `home-population.yaml --cpu-factor 5.5` worse in 64 paired seeds: main tiles froze for 10.95 instead of 9.68 s/h (±0.41), and 14.7 instead of 12.5 s/h of audio were missing (±0.66). The freezes were on mobile, Wi-Fi and policed links, whose estimate is high until the capacity falls.

Simulations with 75% of such links, 8 seeds, with the policy of 80% utilization:

| Links that count as unstable | They get | Main tile frozen, s/h | Missing audio, s/h | Smooth |
|---|---|---|---|---|
| Reference: the policy of 30% | | 19.3 ± 1.0 | 29.2 ± 1.8 | 0.964 ± 0.004 |
| None | | 34.3 | 44.4 | 0.895 |
| Congestion within 30 s, shallow queue, jitter | Single pictures | 25.1 | 36.5 | 0.937 |
| The same | 7% of padding | 26.1 | 36.8 | 0.919 |
| Congestion within 30 s, shallow queue | Both | 21.4 | 35.8 | 0.949 |
| **Congestion within 2 minutes, shallow queue, jitter** | **Both** | **20.7** | **33.1** | 0.937 ± 0.014 |
| The same without shallow queues; no wait for packets that are 40 ms late on the publisher's uplink | Both | 23.3 | 32.8 | 0.910 |

The rule costs the school hour 34 instead of 27 messages per viewer and second, an estimated 5% of the CPU time.

## Result

The comparison at the admission limit, repeated with that rule on seeds 6201 to 6203. Both versions have the budget of f306f0f7.

| Workload | µs per viewer and second, before | After | Median change of the pairs | Admitted per core, median |
|---|---|---|---|---|
| School hour, loopback | 1,084, 1,001, 1,019 | 884, 787, 901 | -18% | 800 to 885 |
| School hour, veth | 784, 695, 694 | 558, 489, 571 | -29% | 1,123 to 1,369 |
| Lecture, loopback | 745, 704, 732 | 568, 506, 608 | -24% | 1,161 to 1,362 |
| Class, loopback | 1,178, 1,103, 1,119 | 935, 884, 957 | -20% | 693 to 824 |

**The goals of -25% on loopback and -45% on veth are missed**, and lectures and classes are admitted up to 51% and 39% of their rooflines.

In 64 new paired seeds of `home-population.yaml --cpu-factor 5.5`, only the median delay differs significantly, by 10.1 ms. Main tiles freeze for 0.2 ± 0.4 s/h more, and 0.1 ± 0.5 s/h more audio is missing. There were 3 safety violations against 1, which were not examined.

One lecture of 4,800 on 8 loops passed in one run, with 3.74 cores in use and a p99 delay of 67 ms.

Next ideas, with estimated gains: 6% of the school's viewers count as unstable only for a shallow queue, probably after random loss (2%); the maintenance visits sources that are off (1%); notifications visit viewers that are already scheduled (1%).

## Media over TCP

The bridge read and wrote each datagram by itself. It now receives a segmented message whole and writes it once. `BenchmarkDownlink` on one core, with the loop's and the client's system calls, three alternating runs: 13 datagrams take 26, 26 and 33 µs instead of 140, 133 and 140. An authenticated connection has 64 KB more buffer.

## The resulting policy

The last row was [removed later](bugs/admission-leaves-no-margin.md).

| Utilization | Pictures per service | Longest wait: main tile, other packets | Padding |
|---|---|---|---|
| Under 20% | 1 | 0, 12 ms | None |
| 45% | 1 | 0, 40 ms | About 6% |
| 60 to 88% | 2 | 33, 73 ms | 11%, rising to `max_padding_share` |
| From 96% | 3 | 67, 107 ms | `max_padding_share` |

A link gets only as many pictures at once as it carries in 33 ms, and padding takes at most half of its spare capacity. A congested link gets neither. For 2 minutes after that or after overflowing a shallow queue, and with high jitter, it gets single pictures and 7% of padding. First pictures and repairs never wait. After any loss, audio that waits is protected by [RED](../docs/media.md#audio), and a client without RED is served at every picture.
