# Measuring LiveKit and Galène beside galemeet

The target is five times the smooth viewers per core of the best existing SFU. The earlier figures for the peers used 1,200-byte VP8 packets, no RTT and no scoring, so they could not be compared with ours.

All figures are from real processes on one 32-vCPU AMD EPYC VM that was shared with builds, simulations and other benchmarks. The peers are LiveKit v1.13.5 and Galène 1.1 (9e03b36b). galemeet is f58c0a3, and 5f6b290 on seed 13.

The current figures are in the [third series](#third-series).

## Result of the first series

Largest load that met every criterion on 2 pinned cores, with the smallest failing load in parentheses. Seeds 21 and 22 were not used for tuning.

| Scenario | Server | Seed 21 | Seed 22 | Viewers per core | Media packets per CPU-second at that load |
|---|---|---|---|---|---|
| lecture | galemeet | none passed (1,600) | 1,200 (1,400) | 600 | 219,000 |
| lecture | Galène | 400 (500) | 400 (500) | 200 | 56,000; 47,000 |
| lecture | LiveKit | 300 (400) | 300 (400) | 150 | 48,000; 40,000 |
| class | galemeet | 1,350 (1,500) | not run | 675 | 240,000 |
| class | Galène | 275 (300) | 275 (300) | 137 | 48,000; 47,000 |
| class | LiveKit | 150 (175) | 100 (125) | 75; 50 | 41,000; 30,000 |

**These runs do not show five times.** Against Galène, galemeet had 4.9 times the capacity in the class (one seed) and 3.0 times in the lecture (one seed). Per CPU-second of the forwarder, it sent 5.0 and 4.6 times the packets on those seeds.

- **Two seeds, not three.** The machine's cores were needed for other runs, so the series ended before galemeet's class on seed 22 and before seed 23. Each load ran once per seed.
- **The lecture figure predates a fix.** galemeet failed with 1.3 to 1.5 of its 2 cores in use; in both runs with 1,600 viewers it withheld layer 2 for about 10 s or more. Commit 11d26de, which binds busy loops to their cores, addresses that. No run here includes it.
- **The steps are coarse.** A lecture has 100 viewers, so Galène's capacity is between 200 and 250 per core.
- **galemeet's control plane had 2 more cores**, of which it used about 0.4. A peer's 2 cores also do its signaling. With that CPU time included, galemeet sent 166,000 (lecture) and 201,000 (class) packets per CPU-second.
- **The delay criterion decides for Galène.** At 500 lecture viewers, over 99% of its sessions were smooth, with a p99 delay of 129 and 213 ms against the limit of 100 ms.
- **Other work changes the results.** With the same settings, Galène failed at 200 class viewers at a load average of 120 and passed at 250 at 56. galemeet's lecture runs on seed 21 had a load average of 61 to 186, and the peers' 17 to 35.

## Method

[`peerbench`](../peerbench/README.md) uses the plan, encoder, decoder, history and scorer of `galemeet bench`. Each run has a new server in its own network namespace, with STUN, TURN, mDNS and address discovery off. Every link has a 10 ms RTT, also for signaling. The sockets are polled every millisecond, without `UDP_GRO`. The smoothness criteria and the generator's validity limits apply; the promise checks do not.

For each seed, 12 reserved CPUs ran galemeet's lecture, then the peers, then galemeet's class. The peers ran up to three at a time, each on 4 of those CPUs: 2 for the server and 2 for the driver. So the servers shared one set of CPUs, but not always the same two. Each search went up or down from an estimate in fixed steps, for at most three runs. galemeet ran copies of the scenarios without `harness_core_count`, which leaves its generator 8 CPUs.

Both peers select VP9 spatial layers, so each viewer receives the same layers as from galemeet: about 230 packets/s in the lecture and 350 in the class. The differences are these:

| Difference | Reason | Favors |
|---|---|---|
| No TLS, data channel, header extension, RTX or transport-wide feedback; one RTCP report per second and connection | The least that both peers accept. galemeet's clients use TLS, RTX and transport-wide feedback | The peers |
| Publishers stop the layers that the plan no longer requests | galemeet signals this; the driver computes it for the peers | Neither |
| Galène's viewers repeat their reception blocks for 3 s (`fast-ramp`) | Galène starts at 512 kbps and adds 5% per report. Without it, the enhancement ratio is 0.895 and the run fails. No browser does this | Galène |
| Galène runs with `GOGC=off GOMEMLIMIT=8GiB` | It stays under that limit for 55 s, so it never pays for a collection | Galène |
| No serialization delay on the 100 Mbit/s links | About 0.5 ms per picture | The peers |
| A publisher sends 8 packets at once, then one per millisecond | galemeet's client paces by its estimate | Unknown |
| One more byte per frame | The peers find keyframes in VP9's uncompressed header, which synthetic frames lack | Neither |

Galène needs one peer connection per stream, so a class viewer has five. LiveKit runs in its single-connection mode.

### The driver

The first plan was pion/webrtc. It passes each packet through several goroutines and would have needed about 1,500 peer connections for Galène's class, so the driver is instead one event loop on our own ICE, DTLS and SRTP packages. The pion variant was not built. Being ICE-lite removes all candidate handling, and LiveKit needs no SCTP if the first offer has no data section.

The driver used 0.5 cores for 77,000 datagrams/s. Its scheduling delay at p99 was at most 7.6 ms on seeds 21 and 22, and at most 3.8 ms in passing runs. One tuning run was invalid, with Galène far into overload. By extrapolation, one loop limits it to about 150,000 datagrams/s on this machine, so a peer on more cores needs more loops.

## Settings (seed 13)

`GOGC=off` always had `GOMEMLIMIT=8GiB`. The load average is the machine's, at the end of the run, and was high enough that only large differences mean anything.

| Scenario | Server | Settings | Viewers | Verdict | Smooth | Enhancement | Delay p50 / p99 (ms) | Cores used | Packets per CPU-s | MiB | Driver p99 (ms) | Load average |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| lecture | galemeet | defaults | 1,600 | fail | 0.064 | 0.663 | 16 / 60 | 1.21 | 238,900 | 101 | 3.0 | 219 |
| lecture | Galène | fast-ramp udp-mux GOGC=off | 300 | fail | 0.010 | 0.193 | 496 / 1,360 | 1.24 | 18,800 | 695 | 4.5 | 128 |
| lecture | Galène | fast-ramp GOGC=off | 300 | pass | 1.000 | 1.000 | 20 / 60 | 1.47 | 45,400 | 508 | 3.8 | 96 |
| lecture | Galène | fast-ramp | 400 | fail | 0.990 | 0.996 | 24 / 133 | 1.56 | 57,000 | 165 | 3.6 | 271 |
| lecture | Galène | fast-ramp GOGC=800 | 400 | fail | 1.000 | 1.000 | 30 / 123 | 1.84 | 48,400 | 398 | 3.8 | 218 |
| lecture | Galène | fast-ramp udp-mux GOGC=800 | 400 | fail | 0.010 | 0.097 | 877 / 1,982 | 1.42 | 10,700 | 587 | 5.1 | 226 |
| lecture | Galène | GOGC=800 | 400 | fail | 0.993 | 0.895 | 23 / 87 | 1.76 | 48,900 | 376 | 3.6 | 124 |
| lecture | Galène | fast-ramp GOGC=off | 400 | fail | 0.998 | 1.000 | 25 / 109 | 1.54 | 58,100 | 675 | 3.1 | 125 |
| lecture | LiveKit | GOGC=off | 300 | fail | 1.000 | 1.000 | 30 / 195 | 1.74 | 38,400 | 812 | 3.0 | 107 |
| lecture | LiveKit | batch-io GOGC=off | 300 | fail | 0.010 | 0.784 | 89 / 680 | 1.90 | 35,100 | 837 | 3.1 | 130 |
| lecture | LiveKit | udp-mux GOGC=off | 300 | fail | 0.103 | 0.986 | 55 / 438 | 1.88 | 35,800 | 811 | 2.8 | 73 |
| lecture | LiveKit | no-congestion-control GOGC=off | 300 | fail | 0.877 | 0.994 | 35 / 385 | 1.85 | 36,100 | 809 | 3.0 | 52 |
| lecture | LiveKit | defaults | 400 | fail | 0.010 | 0.102 | 827 / 2,064 | 2.00 | 31,400 | 654 | 8.4 | 252 |
| lecture | LiveKit | GOGC=800 | 400 | fail | 0.010 | 0.760 | 154 / 1,507 | 1.90 | 46,200 | 824 | 4.3 | 206 |
| lecture | LiveKit | GOGC=800 batch-io | 400 | fail | 0.010 | 0.107 | 1819 / 2,163 | 1.97 | 18,100 | 1,085 | 7.2 | 217 |
| lecture | LiveKit | GOGC=800 udp-mux | 400 | fail | 0.010 | 0.064 | 1737 / 2,163 | 1.96 | 21,100 | 1,056 | 7.6 | 136 |
| lecture | LiveKit | GOGC=800 no-congestion-control | 400 | fail | 0.010 | 0.717 | 84 / 1,802 | 1.96 | 42,100 | 830 | 9.5 | 144 |
| class | galemeet | defaults | 1,200 | fail | 0.411 | 0.778 | 24 / 57 | 1.33 | 281,600 | 284 | 2.9 | 111 |
| class | Galène | fast-ramp GOGC=400 | 200 | fail | 0.910 | 0.975 | 22 / 231 | 1.27 | 52,800 | 524 | 3.1 | 219 |
| class | Galène | fast-ramp | 200 | fail | 0.995 | 0.997 | 36 / 150 | 1.28 | 52,800 | 325 | 7.2 | 133 |
| class | Galène | fast-ramp GOGC=off | 200 | fail | 0.500 | 0.915 | 54 / 324 | 1.18 | 55,200 | 915 | 3.7 | 120 |
| class | Galène | fast-ramp GOGC=off | 250 | pass | 1.000 | 1.000 | 15 / 58 | 1.76 | 48,100 | 1,105 | 3.7 | 56 |
| class | Galène | fast-ramp GOGC=800 | 300 | invalid | 0.000 | 0.250 | 434 / 2,949 | 1.96 | 24,500 | 1,380 | 81.9 | 183 |
| class | LiveKit | GOGC=400 | 200 | fail | 1.000 | 0.996 | 17 / 279 | 1.30 | 51,900 | 870 | 3.2 | 119 |
| class | LiveKit | defaults | 200 | fail | 0.000 | 0.763 | 53 / 983 | 1.88 | 35,300 | 691 | 2.9 | 79 |
| class | LiveKit | GOGC=off | 200 | fail | 0.000 | 0.959 | 61 / 496 | 1.66 | 40,600 | 1,129 | 3.1 | 119 |

- **Shared UDP ports are worse for both peers**, with or without LiveKit's `batch_io`, although its sample configuration recommends them. Galène collapsed with CPU to spare. The likely cause is that all writers share one socket's lock; this was not profiled.
- **LiveKit gains from a higher `GOGC`**: 31,000 to 46,000 packets per CPU-second in the lecture, and 35,000 to 52,000 in the class. Turning off its congestion control gained nothing. The choice was `GOGC=400`, its best class result.
- **Galène's `GOGC` results are within the noise.** The choice was `off`, the only value with a passing run.
- **LiveKit's class runs fail on a few stalls**, of 0.5 to 0.9 s in the run that was inspected, at under 1.4 cores. Garbage collection is the likely cause and was not confirmed. Its class figure may be higher on a quiet machine.
- A wrong guess: that the VM's page faults explained the peers' delay during arrivals. A fault costs 3 µs here, and Galène took under 10,000 per second.
- Not tried: LiveKit's `use_ice_lite` (the driver is itself ICE-lite), its send-side estimator and its two-connection mode.

## All runs on seeds 21 and 22

Galène has `fast-ramp` and `GOGC=off`; LiveKit has `GOGC=400`. galemeet's cores, packets and memory are its forwarder's. Packets count only in complete pictures and audio.

| Scenario | Server | Seed | Viewers | Verdict | Smooth | Enhancement | Delay p50 / p99 (ms) | Cores used | Packets per CPU-s | MiB | Driver p99 (ms) | Load average |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| lecture | galemeet | 21 | 1,600 | fail | 0.950 | 0.927 | 16 / 98 | 1.37 | 254,200 | 92 | 2.3 | 61 |
| lecture | galemeet | 21 | 1,800 | fail | 0.986 | 0.964 | 17 / 119 | 1.45 | 272,200 | 105 | 2.4 | 106 |
| lecture | galemeet | 21 | 2,000 | fail | 0.891 | 0.875 | 18 / 145 | 1.51 | 271,000 | 117 | 3.1 | 186 |
| lecture | galemeet | 22 | 1,200 | pass | 1.000 | 1.000 | 16 / 42 | 1.23 | 218,600 | 79 | 2.8 | 29 |
| lecture | galemeet | 22 | 1,400 | fail | 0.874 | 0.884 | 19 / 147 | 1.30 | 220,100 | 83 | 4.0 | 37 |
| lecture | Galène | 21 | 300 | pass | 1.000 | 1.000 | 18 / 47 | 1.22 | 55,000 | 510 | 2.6 | 35 |
| lecture | Galène | 21 | 400 | pass | 1.000 | 1.000 | 19 / 51 | 1.58 | 56,500 | 676 | 2.8 | 21 |
| lecture | Galène | 21 | 500 | fail | 0.998 | 0.998 | 25 / 129 | 1.91 | 58,600 | 845 | 3.2 | 17 |
| lecture | Galène | 22 | 400 | pass | 1.000 | 1.000 | 23 / 68 | 1.88 | 47,400 | 668 | 3.5 | 21 |
| lecture | Galène | 22 | 500 | fail | 1.000 | 0.999 | 30 / 213 | 1.94 | 57,500 | 841 | 6.8 | 26 |
| lecture | LiveKit | 21 | 200 | pass | 1.000 | 1.000 | 22 / 47 | 1.08 | 41,500 | 403 | 2.3 | 35 |
| lecture | LiveKit | 21 | 300 | pass | 1.000 | 1.000 | 24 / 60 | 1.40 | 47,700 | 566 | 2.6 | 21 |
| lecture | LiveKit | 21 | 400 | fail | 0.752 | 0.996 | 39 / 307 | 1.94 | 46,200 | 803 | 3.0 | 17 |
| lecture | LiveKit | 22 | 300 | pass | 1.000 | 1.000 | 25 / 84 | 1.67 | 39,900 | 574 | 3.2 | 21 |
| lecture | LiveKit | 22 | 400 | fail | 0.010 | 0.672 | 176 / 1,589 | 1.99 | 42,700 | 848 | 5.1 | 26 |
| class | galemeet | 21 | 1,350 | pass | 1.000 | 1.000 | 28 / 78 | 1.90 | 240,500 | 342 | 2.5 | 13 |
| class | galemeet | 21 | 1,500 | fail | 0.661 | 0.851 | 30 / 110 | 1.91 | 231,900 | 364 | 2.6 | 11 |
| class | Galène | 21 | 250 | pass | 1.000 | 1.000 | 16 / 66 | 1.79 | 47,100 | 1,104 | 3.3 | 17 |
| class | Galène | 21 | 275 | pass | 1.000 | 1.000 | 25 / 63 | 1.91 | 48,400 | 1,212 | 3.7 | 11 |
| class | Galène | 21 | 300 | fail | 0.987 | 0.989 | 38 / 122 | 1.98 | 50,900 | 1,331 | 3.5 | 10 |
| class | Galène | 22 | 275 | pass | 1.000 | 1.000 | 33 / 69 | 1.96 | 47,400 | 1,217 | 3.8 | 21 |
| class | Galène | 22 | 300 | fail | 0.970 | 0.977 | 38 / 156 | 1.96 | 51,100 | 1,339 | 7.6 | 26 |
| class | LiveKit | 21 | 150 | pass | 1.000 | 1.000 | 13 / 33 | 1.23 | 41,100 | 629 | 2.3 | 21 |
| class | LiveKit | 21 | 175 | fail | 0.440 | 0.988 | 14 / 283 | 1.27 | 46,400 | 791 | 2.5 | 33 |
| class | LiveKit | 22 | 100 | pass | 1.000 | 1.000 | 13 / 34 | 1.13 | 29,800 | 410 | 2.8 | 22 |
| class | LiveKit | 22 | 125 | fail | 1.000 | 0.999 | 15 / 188 | 1.25 | 33,800 | 523 | 3.6 | 24 |
| class | LiveKit | 22 | 150 | fail | 0.013 | 0.969 | 14 / 442 | 1.39 | 36,000 | 618 | 3.5 | 24 |

## Second series

galemeet `0c1f6d0`, on a 32-vCPU AMD EPYC VM with AVX-512. Each scenario had 10 reserved CPUs, on whose first two the three servers ran in turn. The two scenarios ran side by side, and other work used up to 12 further CPUs. Cells are meeting counts (a lecture has 99 viewers, a class 25), with the p99 delay in ms. Bold is the largest pass.

| Seed | galemeet | Galène | LiveKit |
|---|---|---|---|
| Lecture 9001 | **25** (21); 26 fails twice (113, 152) | **5** (71); 6 fails (104) | 3 (61); **4** (52); 5 not finished |
| 9002 | 25, 26, 27, **28** (75); 29 fails (130) | 5; **6** (98); 7 collapses, invalid | **2** (51); 3 fails (166) |
| 9003 | **24** (88); 25 fails twice (one refusal; 108) | **4** (73); 5 fails (324) | **2** (37); 3 fails (483) |
| Class 9001 | **64** (46); 68 fails twice (103, 219) | **12** (75); 13 fails (108) | 8; **9** (34); 10 not finished |
| 9002 | 64, 68, 72, **76** (73); 80 fails (215) | **12** (62); 13 fails (104) | **7** (59); 8 fails (102) |
| 9003 | **64** fails once (121) and passes twice (80); 68 fails (172) | **11** (92); 12 fails (122) | **7** (45); 8 fails (217) |

The median ratios to Galène are 5.0 and 5.8. **The lecture's has no margin**: one step is a fifth of Galène's capacity, and Galène missed 6 lectures by 4 ms on seed 9001. On a trial seed (41), Galène passed 13 classes and failed 11.

The host's speed varied. The same 25 lectures took 1.30 to 1.84 cores, and the roofline read 1,190 to 2,130 and 1,000 to 1,950 within four minutes, so no share of it is claimed for this machine. On seed 9001, six runs of galemeet with 20 to 24 lectures and 56 to 64 classes were invalid (generator delay 20 to 34 ms), and 18 and 52 then passed. The class run at 64 had 763 violations. After that, a run of any server was repeated if the host withheld over 40 CPU-seconds; the repeated runs are in the table. galemeet's last failing runs on seeds 9001 and 9002 came 13 minutes or more after its passing ones, with a slower host.

## Third series

galemeet `42d4e4c7`, with the same peers and settings. Real processes on a shared 32-vCPU AMD EPYC VM with AVX-512, at a load average of 20 to 140. Four things differ from the second series:

- `peerbench` now dates datagrams by the kernel's timestamps, as galemeet's generator does. Before, the driver's polling counted against the peers.
- Each server has exactly two attempts per seed. The first is one step (12%, at least one meeting) from its previous seed's run, and the second one step from the first, or as far as another seed's largest pass.
- Only 8 CPUs were free, so each server has **one core**, and galemeet another for its control plane. The scenarios are copies with `cores_per_forwarder: 1`, `control_core_count: 1` and no `harness_core_count`.
- **A lecture has 50 members instead of 100**, so that one step of a peer stays 49 viewers per core.

On loopback, galemeet alternated with the two peers on the same four CPUs. On veth, all three ran at once, at nice -15. The peers' drivers shared two CPUs, and galemeet's generator had two. Cells are meeting counts, with the p99 delay in ms. Bold is the largest pass. A seed without one counts as the lowest.

| Path, scenario | Server | Seed 9400021 | 9400022 | 9400023 | Median, viewers per core |
|---|---|---|---|---|---|
| loopback, lecture | galemeet | **26** (58); 30 refuses 1.7% (64) | **26** (56); 29 refuses 1.2% (59) | **29** (59); 32 refuses 5.6% (59) | 1,274 |
| loopback, lecture | Galène | 5 (33); **6** (40) | **6** (74); 7 fails (102) | **6** (69); 7 fails (130) | 294 |
| loopback, lecture | LiveKit | **3** (30); 4 fails (101) | 3 (31); **4** (73) | **4** (44); 5 fails (950) | 196 |
| loopback, class | galemeet | **35** (82); 40 refuses 8.8% (86) | **35** (82); 39 refuses 1% (85) | **39** (82); 44 refuses 11% (92) | 875 |
| loopback, class | Galène | **7** (52); 8 fails (141) | 7 fails (4,096); 8 fails (160) | **6** (60); 7 fails (100) | 150 |
| loopback, class | LiveKit | **5** (25); 6 fails (126) | 5 fails (197); 6 fails (244) | **5** (28); 6 fails (664) | 125 |
| veth, lecture | galemeet | **39** (57); 44 invalid (104) | 39 (78); **44** (59) | **39** (55); 44 refuses 0.045% (56) | 1,911 |
| veth, lecture | Galène | **6** (50); 7 invalid (77) | **6** (62); 7 invalid (103) | 6 (39); **7** (85) | 294 |
| veth, lecture | LiveKit | **4** (91); 5 invalid (1,016) | **4** (40); 5 invalid (336) | **4** (75); 5 invalid (934) | 196 |
| veth, class | galemeet | **51** (82); 58 refuses 1.7% (87) | **51** (82); 57 refuses 0.56% (83) | 50 refuses 0.72% (80); 57 refuses 1.6% (82) | 1,275 |
| veth, class | Galène | **7** (59); 8 invalid (160) | **7** (57); 8 invalid (4,162) | **7** (78); 8 invalid (5,243) | 175 |
| veth, class | LiveKit | **5** (37); 6 fails (266) | **5** (33); 6 fails (479) | **5** (31); 6 invalid (762) | 125 |

| Ratio of medians to Galène, the best peer | Loopback, lecture | Loopback, class | veth, lecture | veth, class |
|---|---|---|---|---|
| Target | 6 | 6 | 10 | 10 |
| Forwarder's core | 4.3 | 5.8 | 6.5 | 7.3 |
| With the 0.21 to 0.25 control cores in use | 3.5 | 4.8 | 5.2 | 5.9 |
| With the whole reserved control core | 2.2 | 2.9 | 3.3 | 3.6 |

**Every target is missed.** galemeet's limit is its admission: each valid failing run refused joins, with no promise violated and a p99 delay under 100 ms. Its median passes used 0.65 to 0.71 of the core on loopback, and 0.57 to 0.59 on veth. Galène's used 0.89 to 0.99, and it collapses beyond them. The next idea is the budget's price of a message on a path with segmentation offload; nothing here separates that from its reserve.

One step is a seventh to a sixth of Galène's capacity, so the ratios are no more exact than that. Its 7 lectures on veth and seed 9400021 met every criterion, and were invalid for a driver delay of 12.5 ms. As a pass, they would make that ratio 5.6. Galène's class on loopback passed 7 on one seed, which would give 5.0. The peers' other invalid runs also missed the delay limit.

Two starts of the veth series were discarded for all servers, after 12 or more and after 6 runs. In the first, both drivers shared one CPU, and half of their runs were invalid. During the second, other work made every run invalid.

## Repeating it

On an idle machine with 28 CPUs, for each of three new seeds and both scenarios:

```sh
bin/galemeet bench scenarios/class-capacity.yaml --seed 31 --scale 4.5 --find-capacity
cd peerbench
go run . galene /path/to/galene ../scenarios/class-capacity.yaml --seed 31 --find-capacity \
    --setting fast-ramp --env GOGC=off --env GOMEMLIMIT=8GiB
go run . livekit /path/to/livekit-server ../scenarios/class-capacity.yaml --seed 31 --scale 0.5 --find-capacity --env GOGC=400
```
