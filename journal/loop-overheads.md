# What remains of a loop's CPU time

## Problem

After [service-batching.md](service-batching.md), a school-hour viewer cost about 800 µs per second on loopback and 550 on veth, against [rooflines](school-hour-roofline.md) of 458 and 251. Admission follows the measured cost, so each percent saved is a percent of capacity.

Unless stated, figures are from real processes on a shared 32-vCPU AMD EPYC VM with AVX-512, whose speed varies by 30% between runs. "School" is 600 to 940 viewers with the meetings and links of `school-hour.yaml` on one core. Counts are per viewer and second, from a simulation of 600 with the policy of 80% utilization, 45 to 60 s after the start.

| Share of the samples, school | Loopback | veth |
|---|---|---|
| `sendmmsg` | 55 | 35 |
| `recvmmsg` | 8 | 11 |
| Copying and AES-GCM | 6 | 9 |
| Handling the input, with its prefetching | 10 | 15 |
| Sleeping, waking and the runtime's monitor thread | 4 | 5.5 |
| Maintenance | 1.8 | 2.2 |
| Cursors, planning, allocation, notifications | 14 | 21 |

A message costs about 5 µs on either path. A datagram in it costs 1.8 µs on loopback and 0.75 on veth, with its work in user space.

| Link | Share | Services | Messages | Of all 34 messages |
|---|---|---|---|---|
| Two pictures per service | 67% | 15.5 | 17 to 24 | 13.1 |
| "Shallow queue" | 11%, and growing | 33 | 65 | 7.2 |
| Congested within 2 minutes, or with jitter | 11% | 33 | 55 | 6.0 |
| Estimate under 1.4 times the layers, or congested | 7% | 47 | 92 | 6.2 |
| Too narrow for two pictures | 4% | 35 | 37 | 1.6 |

## Changes that stayed

| Change | Gain alone | Cost |
|---|---|---|
| A one-core forwarder sleeps in the kernel | 4.8 ± 1.0% on veth at 43% utilization. Less on a full loop, which sleeps less | Commands and relayed packets wait for the end of the sleep, at most 4 ms |
| The maintenance omits sources that are off | From 1.8 to 0.7% of the samples on loopback | None |
| A shallow queue counts only after an overflow | 33.9 to 31.4 messages, 21.9 to 20.9 services: about 2% | 1.6% more egress; see below |
| A message ends with its smallest packet | 31.4 to 30.1 messages: about 0.8%. A strip without padding needs 131 instead of 186 | None |
| Bursts of 96 instead of 43 packets, and 16 cached plans | Not resolved for the school. Two pictures of 25 tiles are one plan | None |
| No struct literals for each packet | Their copies waited for store forwarding: 0.5% of the samples | None |
| An address cache that grows with the sessions | From 1.2 to 0.5% of the samples in `prefetchReceivers` (veth before, loopback after) | 512 bytes per session |
| TCP clients get their messages from a queue in memory | `BenchmarkDownlink` on one core: 17.4, 15.6, 15.8 µs instead of 23.7, 24.5, 25.2. No 64 KB read buffer per connection | None |

### Sleeping

The variants were drawn at random every 250 ms for 90 s, on veth, and compared with the neighbouring intervals (±1.0 to 1.4%).

| Sleep of 4 ms | CPU |
|---|---|
| Go timer | 0 |
| Go timer of 8 ms | +2.0% |
| Bound thread, `nanosleep` and a spare processor, as with several cores | -3.1% |
| `nanosleep` and `Gosched` | -4.3% |
| **The same with one poll of the network per round** | **-4.8%** |

The earlier attempts were rejected because the runtime would poll its sockets only every 10 ms. Parking on an eventfd that is already signaled forces that poll, and never idles the processor. I had expected the longer timer to gain. The cost is probably not the loop's own wake-up, but those of the other goroutines and of the monitor thread while the processor is idle.

### Shallow queues

Two randomly lost packets in a burst of 25 ms set `HasShallowQueue`, and nothing clears it on a link that is then served in smaller bursts. In a long lesson that would reach most cable links. Simulations of `home-population.yaml` with 75% of Wi-Fi, mobile, fixed wireless and policed links, 12 paired seeds, with the standard error of the difference:

| Unstable, besides congestion and jitter | School's messages | Main tile frozen, s/h | Missing audio, s/h | Smooth |
|---|---|---|---|---|
| Any shallow queue (before) | 33.9 | 27.7 | 37.4 | 0.906 |
| A shallow queue with under 4 times the layers' rate, or a pacing limit | 31.5 | 31.1 ± 2.1 | 38.5 ± 0.8 | 0.899 ± 0.009 |
| The same, and nothing from 8 times that rate | 29.6 | 27.4 ± 1.8 | 42.2 ± 1.4 | 0.908 ± 0.008 |
| The same, but full padding from 4 times that rate | 29.8 | 27.9 ± 2.1 | 39.1 ± 1.0 | 0.903 ± 0.016 |
| 2 minutes after any overflow or pacing limit | 32.1 | 27.9 ± 1.3 | 37.6 ± 0.6 | 0.901 ± 0.007 |
| **2 minutes after one at a shallow queue** | 31.4 | 27.7 ± 2.9 | 36.6 ± 1.4 | 0.888 ± 0.014 |

No difference of the chosen rule is significant, but its smooth share is the lowest, and it had 4 violations of check 9 against 1. All five were [false suspensions](bugs/false-suspensions.md), four of them behind a policer. So both rules ran again on policed downlinks alone, with a later estimator, in 12 paired seeds: no violation in either, 0.65 against 0.68 ± 0.12 s/h of frozen main tiles, and 99.6% smooth sessions in both. The two cheaper rules cost audio on links that really are unstable.

### The last packet

All datagrams of a message but the last have one size. The planner sorted by ascending size, so without an audio packet that free place went to the largest packet, which needs it least. Any packet that ends its lane can take it.

## Result

All changes together, against the same commit without them. Real processes on an idle 32-vCPU AMD EPYC VM without AVX-512, alternating, seeds 380101 to 380103. The first seven workloads ran side by side for 48 s, each on one forwarder core; the last four are in `scenarios/worst-cases`. Every run was valid and had no safety violation. In the first run after the changes, the vCPUs waited 6.7 s for the host; in the others 0.4 to 2.4 s.

| Workload | µs per viewer and second, before | After | Median change of the pairs | Admitted, median |
|---|---|---|---|---|
| School, loopback | 942, 865, 875 | 967, 851, 825 | -1.6% | 743 to 776, of about 780 |
| School, veth | 625, 618, 624 | 646, 576, 587 | -5.9% | 1,043 to 1,060 |
| Lecture | 542, 520, 526 | 558, 519, 513 | -0.2% | All 1,200 |
| Class | 909, 848, 875 | 967, 847, 857 | -0.1% | 739 to 738 |
| Meetings of 2 | 1,154, 1,122, 1,160 | 1,215, 1,116, 1,145 | -0.5% | All 500 |
| Galleries of 25 | 2,481, 2,233, 2,500 | 2,415, 2,150, 2,200 | -3.7% | 250 to all 260 |
| 80% of the cameras on | 1,020, 1,029, 1,039 | 1,046, 1,006, 1,000 | -2.2% | All |
| One meeting of 3,000 on 8 loops, one pair | 991 | 988 | -0.3% | All |

Delays and memory did not change. **I had expected 8% on loopback and 11% on veth, and measured 2% and 6%. The other differences are within the noise.** The loops were at 55 to 70%, where a cheaper loop also batches less, and the sleep's gain may be particular to the shared VM; neither was separated. A full loop was not compared.

Per core in use, lectures reach 73% and classes 56% of their rooflines. No passing load was searched, and admission's reserve puts it lower, so **the target of 70% is missed**. On loopback, 62% of a loop's samples are in `sendmmsg` and `recvmmsg`, mostly per datagram, and no legal change lowers the number of datagrams. Next ideas, with estimated gains: a pacer that serves narrow links once per picture (1%), one pass for copying, AES and GHASH (1 to 3%), no notification of viewers that are already scheduled (1%), and profile-guided optimization (1 to 1.5%).

## Tests that the changes moved

| Test | Cause | Change |
|---|---|---|
| `TestGapsOfRelayedAudioEnableNoRedundancyOnCleanLinks` | A [bug](bugs/relay-gaps-enable-redundancy.md) that 1 of 16 seeds showed before | Fixed |
| `TestPausesOfCPUQuotaAreDenial` | The first pause of a quota is excused as a single stall, and the lateness that it caused was forgotten. Whether the next window added enough depended on the phase | That lateness counts if the shortage continues |
| `TestLayersFollowCapacitySteps/long-round-trip` | Over 20 seeds, the share of timely upswitches was 0.949 before and 0.939 after, with a standard deviation of 0.03. Its bound of 0.9 failed 2 seeds in each | 300 instead of 120 viewers, with the same criteria |

## Not built

**Cutting each picture once per source.** The planner on synthetic frames, with the scenario's sizes, before the change of the last packet. Cells are messages, datagrams, kbps, and the µs that they cost on loopback and veth.

| Largest payload | Speaker, 2 pictures | With 4 thumbnails | The same, 1 picture and 7% of padding |
|---|---|---|---|
| 1,170 (the publisher's) | 15, 190, 1,631; **417, 225** | 22, 310, 2,503; **669**, 355 | 64, 325, 2,193; **904**, 595 |
| 900 | 15, 220, 1,553; 472, 248 | 15, 342, 2,475; 691, **340** | 55, 357, 2,216; 918, **570** |
| 780 | 15, 246, 1,555; 518, 267 | 15, 379, 2,469; 757, 367 | 54, 394, 2,241; 981, 595 |
| 780, with one short remainder | 15, 246, 1,632; 518, 267 | 15, 379, 2,547; 757, 367 | 76, 394, 2,241; 1,090, 715 |
| 500 | 15, 363, 1,603; 728, 354 | 15, 584, 2,614; 1,125, 520 | 52, 599, 2,384; 1,337, 735 |

Each frame still ends with a datagram of its own size, so padding stays at 9 to 17%. One message for all tiles is possible from 900 bytes down, but its datagrams cost more than the messages save, except for 4% on veth.

**Other kernel interfaces.** [kernel-interfaces.c](kernel-interfaces.c) sends datagrams of 930 bytes into a veth pair that drops them. Thread CPU in µs per message, median of three alternating runs:

| Datagrams per message | `sendmmsg` | io_uring | `AF_PACKET` with segmentation | `AF_XDP`, copy mode |
|---|---|---|---|---|
| 1 | 4.4 | 4.7 | 2.3 | 1.6 |
| 4 | 4.2 | 4.5 | 2.6 | 6.1 |
| 8, the school's mean | 4.1 | 4.3 | 3.1 | 10.9 |
| 16 | 4.6 | 4.7 | 3.8 | 25.1 |

`AF_PACKET` would save 5 to 8% on veth, and [nothing on loopback](forwarder-cpu.md#kernel-interfaces). It needs `CAP_NET_RAW` and its own routes and neighbours, and bypasses the host's firewall, so it cannot be the default. Zero-copy `AF_XDP` needs a physical card, and was not measured.

**Less feedback.** All of it takes about 6% on loopback and 10% on veth, of which a third is per reported packet. Leaving the sequence number out of every second service would work in each browser, but the estimator would take those bytes for other traffic when the link collapses. Halving the rate gains at most 2 to 3%, and delays every downshift.

**Denser state.** Waiting for prefetches takes 3.5 to 3.9% of the samples, and no other function of ours has over 1% but the copy and AES-GCM. A split of `session` into hot and cold arrays could save only a part of that.

**Less memory for meetings of 2.** Each member's log holds 2 s of 1,200 kbps, which is 330 KB of the 550. A viewer can request the last 1.4 s of it, so a lossless rule would save 90 KB. That guess ignored the feedback, which [halves the heap](log-retention.md).
