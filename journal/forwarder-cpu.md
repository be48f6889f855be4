# The forwarder's CPU per viewer

## Problem

After `send-path.md`, the forwarder reached about half of its roofline. A lecture's profile had 38% of the samples in the kernel's work per datagram, 35% in its work per message, 3% in receiving and 21% in user space. A school hour's had 33% in user space, mostly cache misses.

Unless stated, figures are from real processes on a 32-vCPU AMD EPYC VM with AVX-512, shared with other work. "School" is the meeting mix and the links of `school-hour.yaml` on one loop.

## Method

One core's cost at a constant load moves between 2,400 and 3,700 ns per datagram from one second to the next, so separate runs cannot resolve a few percent. A temporary hook switched each change on or off at random every 190 ms, and a regression on the differences of neighbouring intervals gave its effect. The "normalized" figure also divides by the speed of `sendmmsg` in that interval, with a message counted as three datagrams. It is more precise, and cannot see a change in the cost of the call itself.

## Kernel interfaces

Commit `f112e56` has a benchmark that alternates between them in a network namespace. Thread CPU in µs per picture of eight 800-byte datagrams, three runs, all delivered:

| Interface | µs |
|---|---|
| `sendmmsg`, two messages | 20.2, 19.8, 21.0 |
| The same, as a control | 19.7, 20.7, 20.0 |
| One message | 15.7, 15.6, 14.8 |
| Eight messages | 39.6, 40.5, 41.5 |
| Wildcard source address | 20.8, 20.8, 21.0 |
| A connected socket per viewer, which skips the route lookup | 20.0, 19.9, 21.3 |
| `MSG_ZEROCOPY` | 24.2, 23.0, 23.8 |
| io_uring | 21.5, 20.7, 20.7 |
| `AF_PACKET` with segmentation and no queueing discipline | 21.0, 19.2, 19.7 |

**Only the number of messages matters.** I expected `AF_PACKET` to win. `AF_XDP` was not tried: it has no segmentation, so every datagram would cross the receiving IP layer alone. A physical network card was not measured.

## Changes that stayed

Change of CPU per datagram, raw (±1 to 1.6) and normalized (±0.5), in percent.

| Change | Lecture | Class | School | Cost |
|---|---|---|---|---|
| Up to 1,536 instead of 512 bytes of padding per saved message, also on audio | -9.0, -7.6 | -5.4, -4.3 | -7.8, -4.5 | Padding rises from 4-6% to 9% of the bytes, above 50 to 70% utilization |
| A service every 60 ms instead of every picture | -4.5, -4.2 | -3.8, -2.8 | -1.4, -2.1 | A lecture's p99 delay rises from 25-35 to 75 ms, above 72 to 85% utilization |
| Prefetching for a received batch | -2.4, -2.7 | -4.3, -2.2 | -3.0, -3.5 | |
| Prefetching all subscribers before a notification, against none | -0.2, -1.2 | -0.3, -0.5 | +0.7, -1.0 | |
| Prefetching the payloads for a meeting's first viewer (normalized) | | -1.2 | -0.4 | |
| Huge pages (process CPU over time in `sendmmsg`, three pairs of runs) | | | -2, -3, -6 | A first access to 2 MB can take 7 ms |

- **Padding.** The earlier attempt with the header extension failed because each audio packet still ended a message. Padding the second audio packet to the video's size removes that limit. The table overstates the gain a little: credit saved while it was off raised the padding to 11% while it was on. Chromium and Firefox, with the largest padding forced, decoded audio and video with no lost or discarded packet.
- **Narrow links** get neither trade. Padding needs an estimate of 1.4 times the allocated rate and the periodic service 4 times, so that a burst stays within the pacer's 20 ms. Viewers without padding are 6% of a school's and cause 16% of its messages, so padding them could save at most 3%.
- **The periodic service gained less than expected.** A stream's packets keep their order, so two pictures need nearly the padding of two services. In virtual time, periods of 40, 60 and 80 ms need 1.46, 1.39 and 1.28 messages per lecture picture, and 1.77, 1.76 and 1.74 per class picture.
- **The planner.** A dynamic program over video and audio packets needed 1.34 and 1.70 messages per picture, and took 5% of the CPU. Repeating the best split needs 1.40 and 1.77 and takes under 1%. The dynamic program was replaced before it was committed.
- **Payloads in shared 4 KB chunks that expire after 2 s** replaced one growing buffer per log entry. 569 school viewers need 118 instead of 184 MB, and allocate 0.3 instead of 3.3 MB/s.

Messages per picture on a full loop fell from 1.8 to 1.43 (lecture), from 2.37 to 1.8 (class) and from 2.38 to 1.83 (school).

## Changes that did not stay

| Change | Result |
|---|---|
| Idle loops send a late loop's finished batches (`99b95c7`) | Switched every second at 87% utilization: over 25 ms late for 21% of the time instead of 22%, for 2% more CPU. Probably the batch's cache lines cost as much to move as the help saves |
| Handshake steps and events passed on every 25 ms (`39715b1`) | 30% fewer scheduler samples, but the same total outside the loops (one pair of runs) |
| No thread binding: `nanosleep` and `Gosched`, with no spare processor | Work outside the loops 11.0 and 12.2% instead of 13.3 and 12.2% during joins. The runtime would poll its sockets only every 10 ms. Not committed |
| Batches of 24 instead of 96 KB | -1.7, +3.6 and -1.4%: unresolved |
| Profile-guided optimization | -0.9 and -1.5%. Not worth a binary profile that goes stale and rebuilds every dependency |

## Handshakes

`BenchmarkHandshakePair`, per side: 0.65 ms with pion and X25519, and 0.55 ms with P-256, because pion derives the public key twice. On a loaded forwarder the caches are cold, and a join costs about 2.5 ms outside the send path: 1.0 in pion, 0.5 in the Go scheduler, 0.45 in gRPC.

Commit `dbd30fd` ran a state machine of our own on the loop, for WebRTC's mandatory profile only. It took 0.25 ms and 38 instead of 90 KB, and worked with Chromium, Firefox and pion. **It was removed because the security protocol belongs in a maintained library.** Instead a loop passes datagrams to a few handshakes per round. Before that, hundreds of runnable handshakes delayed the lease renewal until forwarders were fenced.

## Result

Alternating runs on an otherwise idle 32-vCPU AMD EPYC VM without AVX-512, with the unchanged scenarios and seeds 51 to 53. The load rose after a pass and fell after a failure. Cells are viewers per core, cores in use of 2, and p99 delay.

| | Before (`7a73250`) | After (`b41b901`) |
|---|---|---|
| Lecture | **1,100 passes** (1.85, 98 ms); 1,200 fails; 1,100 fails (101 ms) | 1,300 fails (137 ms); **1,200 passes** (1.58, 79 ms); 1,300 fails (143 ms) |
| Class | **675 passes** (1.62, 59 ms); 750 fails; **675 passes** | **825 passes** (1.72, 89 ms); 900 fails (231 ms); 825 fails (106 ms) |

With both scenarios side by side on 16 cores each (seeds 41 to 43, `503a15f`), 1,200 and 750 passed against 1,000 and 600 before, and 1,300 and 825 failed twice. On the shared machine, a 30 s copy of the lecture passed once at 1,300 and failed once, with the handshake of `dbd30fd`.

The roofline in the runs of the table was 1,960 (1,800 to 2,274) and 1,430 (1,296 to 1,839). The passing loads are 61% and 58% of it, so **the target of 70% is still missed.** Per CPU-second they reach 78% and 67%. The loads that fail use only 83 to 93% of their cores on average. In traced runs on the shared machine, the failure came at the end of the arrivals, where joins take another 10 to 18% of the CPU, or in a second in which one core was slow.

| Workload, one loop | Participants | Per core in use | Memory |
|---|---|---|---|
| School | 825, 821 | 950, 908 | 150 MB |
| The meetings of `forwarder-crash-20k.yaml` | 1,579 | 1,790 | 95 MB |
| Meetings of 2 | 466 | 770 | 237 MB |
| Galleries of 25 tiles | 312 | 430 | 130 MB |
| Audio, with video of 2 kbps at 1 picture per second (not scorable) | 2,000 | 3,900 | 81 MB |

- **One meeting on 8 loops:** 2,400 viewers cost 1,058 per core, against 992 for 300 on one loop. All were smooth, but the generator's delay of 28 ms made the run invalid, and the loops were only 27% busy. At 4,800 the generator saturated.
- **Garbage collection** stops one loop for at most 0.2 ms, and stopped 8 loops for up to 5 ms in the sampled half of a run's collections. Marking shares the core for up to 80 ms, and ran only during joins. The p99.9 delay was not measured.
- **130 re-homing handshakes** on a school-hour forwarder at 80% still froze a few of its other viewers' tiles for 200 to 800 ms, in two runs. The two sessions examined had mobile links of twice their rate. Serving backlogged links of up to 4 times their rate first did not help: in virtual time, with stalls of 40 and 100 ms, the p99 delay rose in five of six runs.

Next ideas: joins that cost less outside pion, and a measurement on a network card, where the sender does not pay for the receivers' segmentation and freeing (38% here).

## Joined audio frames

A profile of one loop at 707 school-hour viewers had 70% of its samples in the kernel and no function of ours above 3%, so only fewer datagrams and messages could gain much. Audio was 50 of about 283 datagrams per viewer and second. Each one also had to end a message or be padded to the video's size, which used up the padding budget.

The forwarder now joins the frames that wait for the same service. Asking publishers for 40 ms with `a=ptime` was not tried: the scenarios specify 50 packets per second, and it would delay audio on idle forwarders too.

| Full loop in virtual time (`BenchmarkLoop`), per picture | Datagrams | Messages |
|---|---|---|
| Lecture | 6.26 instead of 7.67 (calculated) | 0.96 instead of 1.43 |
| Class | 10.25 instead of 11.67 (calculated) | 1.50 instead of 1.77 |

`school-hour.yaml` on an idle 32-vCPU AMD EPYC VM without AVX-512, alternating, one pair per scale. `91d803e` is the parent of `a4f2c4b`. Every run failed check 6 in planned moves, which had not been fixed yet.

| Scale, seed | Forwarder cores before, after | Refused | Smooth viewers per server core |
|---|---|---|---|
| 4.6, 301 | 6.06, 4.95 | 1.8%, 0 | 532, 537 |
| 5.7, 302 | 6.29, 6.14 | 7.1%, 2.5% | 545, 641 |
| 9, 303 | 6.46, 6.40 | 40%, 36% | 439, 317, with 1,220 and 7,652 base-layer freezes |

I expected 10 to 12% less CPU; the one unsaturated pair has 18%. The cost: a lost packet takes up to 60 ms of audio. With every packet forced to 60 ms and 10% loss in bursts, Chromium concealed 5.1% of the samples instead of 3.7%, and its jitter buffer grew from 71-149 to 88-246 ms.
