# Estimating a viewer's link

## Problem

A downshift must complete within 2 s, and 90% of upshifts too. The reference allocation uses 85% of the link, so the estimate must be right within about 8%. The forwarder can spend well under a microsecond per feedback packet. The layers are 2.4 to 3.3 times apart, so a sender cannot raise its rate gradually, and it is usually far below the capacity.

## Designs compared

Simulation (`internal/media/testbed`), 1,000 viewers per case, seed 11, both at commit d566eaa. That commit holds the second design, and the next one removes it.

1. **Dispersion.** The forwarder sends a picture as one burst anyway, for GSO. The spacing of its packets on arrival is the capacity. The averaging window grows backwards while the confidence intervals of all its lengths intersect.
2. **Delay gradient**, after Google Congestion Control: a trendline filter with an adaptive threshold, a cut to 85% of the delivery rate, 8% growth per second, and a probe result every 5 s. It used the usual constants and was not tuned further, so the comparison is with the design as commonly deployed.

| Case | Figure | Dispersion | Delay gradient |
|---|---|---|---|
| Steady links | Smooth | 100% | 94.6% |
| Steps | Smooth | 99.9% | 53.2% |
| Steps | Downshifts within 2 s, median | 100%, 0.42 s | 98.6%, 0.66 s |
| Steps | Upshifts within 2 s | 98.9% | 18.2% |
| Decline by 12% every 4 s | Enhancement ratio | 0.999 | 0.612 |
| 30 ms of jitter | Smooth | 99.6% | 88.3% |
| Round trip rises by 100 ms | Smooth | 99.9% | 81.1% |
| TCP download | Enhancement ratio | 0.890 | 0.284 |
| Token bucket | Smooth, downshifts within 2 s | 62.7%, 99.0% | 55.8%, 90.0% |
| Token bucket | Reversals per minute, p95 | 6.6 | 4.6 |

The gradient takes each keyframe for congestion, and a cut to 85% of the delivery rate always costs a whole layer. It was better only in reversals behind a token bucket, so it has no switch. One feedback interval with 12 packets costs 0.5 µs with the dispersion design, the receiver's side and the link included (`BenchmarkFeedbackInterval`, 32-vCPU AMD EPYC VM; 1.1 µs when the machine was saturated).

## Changes, in order

Simulation, the steps case unless stated, seed 1.

| Change | Effect |
|---|---|
| First version | 97.4% of downshifts within 2 s |
| Loss that follows a measured drop sets no loss ceiling. It had cut the rate a second time | 99.4% |
| Keep only 89% of the capacity for a second after an overload, and slow the pacer while the own queue stands | 99.8%; with a 1 s queue from 89.6% to 99.2% |
| Pause inside a picture, and send no repairs of the old layer. The rest of one top-layer keyframe took a second at 380 kbps | 100%, also with the 1 s queue |
| Subtract the mean time that order-preserving jitter holds a packet behind its predecessors | 30 ms of jitter on DSL: from 94.4% to 98.8% smooth |
| Estimate the jitter only from packets that found no queue. Queueing inflated it, and the correction above then moved the estimate | Steady DSL: from 0.33 to 0.15 downswitches per viewer |
| A ceiling's trial stops when a shared queue builds | RFC 8867 5.4: from 17% to 1% frozen |
| More margin just after a large fall, and at most 0.5 s of serialization time in a window | Downshifts above 2 s: from 2 in 16,000 to about 1 in 20,000 |

## What real processes showed and the test bed had not

- The test bed first sent all tiles in one burst. A lightly loaded forwarder sends trains of two packets, whose jitter bias was 12 to 14% on mobile links and suspended a tile that fitted. The test bed now sends as the forwarder does.
- One stalled burst lowered the pacing rate before the estimate confirmed it. At that rate each burst had one packet, so no sample ever corrected it: 5 pictures per second on an idle 9.5 Mbit/s link.
- Without audio, a lost last feedback packet suspended all tiles for ever, because a receiver reports only after a packet. Audio had hidden this in the test bed. A second such deadlock came from discarding small samples, which were all that a suspended viewer had.
- Skipping to a keyframe at 400 ms of backlog kept a gallery of 25 tiles late for 7 s, since every skip costs a keyframe. Tiles now skip only just after a collapse, and otherwise the lowest priorities are shed. The test bed did not reproduce this fault, so only a unit test covers the change.
- Beside a download the estimate was three times the capacity. The download's queue had inflated the jitter, and with it the correction. Jitter is now frozen while a foreign queue stands. Retransmissions also raised the offered rate to the capacity, which was taken to explain the loss. With these fixed, and a floor at half the link for 3 s after a fall, `unstable-links.yaml` went from 6 or 7 late downshifts to 3 (seed 31), and passed on seed 7101. One of the 3 exceeds a 60 kB token bucket's rate by 2 kbps, which no sender can detect in 2 s. The others are drops beside a download, at 2.1 s.
- Repairs of the old layers used up the retransmission budget just before the keyframe of a downshift. When that keyframe lost a packet, the viewer's request waited as a deferred one: 2.2 s for 9 of 3,114 viewers. The budget now restarts at a downshift, and such a request is urgent.
- After re-homing on a link that had just fallen, a replay kept pictures late for a second. Below 1,000 kbps, replays now use only the spare rate. That fixed one of two seeds of `school-hour.yaml`. On two of three seeds it raised the longest fault freeze to 1.5 s. In the other failing seed the viewer had just become the speaker, and the previous speaker's silent audio was still reserved. It is now released after 450 ms.

## Wrong guesses and failures

- Counting every delayed packet as queued behind its predecessor looks simpler, but after a step in the round trip it measures the send rate and calls it the capacity. Bursts now decide whose queue a standing delay is.
- Raising the ceiling to half of a failed trial's rate passed a token bucket's burst for capacity. The delivery rate after the failure is used instead. Reversals behind a bucket fell from 19 to about 7 per minute (p95), but only 58% of those viewers were smooth, because each trial lost media packets. See [token buckets](#token-buckets).
- For a drop beside a TCP download (91 to 94% within 2 s), ignoring loss for a second after the drop changed nothing in the test bed, and neither did pacing the retransmissions. Both were discarded. The floor at half the link had no effect there either; it was kept for the failures seen on real processes. The next idea is forward error correction for base layers.
- More headroom for sources with frequent keyframes had no measurable effect in the test bed and was discarded.

## The tail of downshifts

Real processes had one downshift in 1,000 above 2 s, and the test bed one in 20,000. The test bed has no speaker changes, page changes, RTCP, publisher loss or re-homing. `internal/loadtest/virtualrun` therefore runs the production loop, client, generator and scorer in virtual time. Its first runs had the real rate: 2 of 1,685. Downshifts above 1.4 s were then traced and their causes removed. At commit a69fcb3, unused seeds had none above 1.7 s in 12,265, without faults. With faults, long queues or token buckets, [some remain](../docs/bandwidth.md#limits).

Each row removes one change. Unless stated, the case is 5,572 drops to between 200 and 1,000 kbps on mobile and cable links, where all changes together left 8 above 1.4 s and 92.8% of upshifts within 2 s. Counts this small are noisy.

| Change | Without it |
|---|---|
| Under jitter, bursts are up to 36 ms apart, so that they are long enough to measure | 18 above 1.4 s; 85.9% of upshifts |
| RTCP inside a burst counts towards its bytes | 2 above 2 s |
| Audio leaves first below 840 kbps | 90.3% of upshifts |
| Retransmissions are paced and not duplicated, and none precede a keyframe that was sent | 12 above 1.4 s; p99 from 1.13 to 1.21 s |
| The keyframe request waits until the queue is about to drain | No change. With 800 ms queues, 11 instead of 6 above 2 s. In a provider's collapse, a median of 1.22 instead of 1.12 s |
| Layers use 60% of the capacity beside a download that overflows the queue | On unstable links, 25 instead of 12 of 2,191 above 2 s |
| A fall needs five deviations or a queue; hysteresis by tile rank | No measurable change. Each fixes a traced case |

Reporting a fallen estimate to the client at once, and probing it on the next transport, were the main changes for planned moves: from 11 of 1,009 above 2 s to 2 of 2,007.

One downshift never completed. The viewer was the speaker, so it received no audio, and all its tiles were suspended. The smallest probe gave one spacing, which jitter above 5 ms discarded as noise, so the estimate stayed at 118 kbps. A case built for this (small meetings, 100 to 260 kbps) had 11 of 4,597 above 2 s, and none of 9,194 with probes of three packets.

Discarded: at most 8 kB in flight on a new transport (26 instead of 17 late around kills), remembering that a queue was the transport's own (no effect), and an earlier first retry of a keyframe request (it broke the limit of the request rate).

On real processes, `school-hour.yaml --seed 4114` still failed: a drop 0.4 s before the kill took 2.03 s, and the fault freezes' p99 was 1.67 s. `unstable-links.yaml` failed on seeds 4104, 4111 and 4112. Three of those six late downshifts are a suspected artifact of the scorer, which was left unchanged. A publisher turned its camera on during its own outage, so no viewer could subscribe, but the tile was due.

## Drops just before a failover or a planned move

In virtual time, 70% of the viewers dropped to between 400 and 2,500 kbps in the 1.4 s before each of three kills, or three rolling restarts, of one of two forwarders. The new assignment followed a kill after 400 to 550 ms, as on real processes. Runs of one seed differ, so small differences are noise.

| Change, alone | Downshifts above 2 s, of 2,925 | Kept |
|---|---|---|
| Kills, before | 21 | |
| Report a fall at once when the estimate is below twice the allocated rate | 19 | Yes: three of seven traced cases restarted from a stale estimate |
| Reserve the rate of sources that are still re-homing | 19 | Yes |
| Only base layers until the first capacity sample | 15, but with the two above and the ignored loss below, 28 instead of 20 of 4,466. Reversals rose from 8 to 13 per minute | No |
| Planned moves, before | 17 | |
| The old transport stops its video at the hand-over if its link has collapsed | 2 | Yes |
| The old transport adds no layer | 10 | No: no gain in combination |
| The new transport ignores loss for 500 ms | 11 | No: no gain in combination |
| Only base layers until the first capacity sample | 8, and twice the reversals | No |

Deferring the thumbnails' replays until the first sample also gained nothing (26 instead of 20 of 4,466).

On fresh seeds, commit f7eff17 took planned moves from 16 to 4 late of 3,030. Kills went only from 40 to 33 of 5,972, which is within the noise; sessions that were not smooth there fell from 58 to 40 of 4,004. **The promise can still be broken.** In about half of the late cases the drop precedes the kill by 0.8 s or more, the downshift is unfinished, and the failover adds about 1 s, more on mobile links. In many others the forwarder dies before it has measured the drop, and the new transport sends 40 to 80 kB before its first feedback. Four virtual school hours had one such case (2.02 s) in 932, and none before the change.

The fault freezes of `school-hour.yaml --seed 4114` had another cause. One forwarder took about 170 viewers, and its last handshakes ended 1 s after their answers, about 5 ms apart, although it used at most 51% of a core. That matches the pace at which a late loop starts handshakes; the run was unpinned on six cores. The pace was not changed, because it protects the admitted viewers' base layers. The five slowest viewers then also waited for a keyframe. A second run of that seed at f7eff17 killed another forwarder and passed, with a p99 of 1,175 ms.

## Lost base layers

Two causes looked like server load. A false fall of the estimate by 12% suspended a tile, so base layers are now kept within the estimate's uncertainty until a queue lasts 600 ms. And after a stall of the loop, strict priority gave a nearly full link's spare rate to the first tiles, while the last thumbnail stayed late.

| Change | Effect in virtual time |
|---|---|
| Serve the oldest packet first between 120 and 400 ms of backlog | With stalls of 40 ms per second: from 83 to 7 unexplained freezes. Ending at 240 ms gained nothing |
| After a late service, send at most 20 ms extra if the queue is shallow | On a late loop: from 37 to 24 sessions with freezes. The same limit for all queues: 73 |
| Serve all sessions earlier | Cost about 0.1 of the enhancement ratio. Discarded |

Seven unexplained freezes remained in 8,100 sessions with a step every 5 s. In the longest (1.9 s), jitter lowered the estimate by 30% with no queue, and the rebound was taken for a token bucket. Another followed ten consecutive lost uplink packets.

An assembly showed a worse case: 127 kbps on a steady link of 1,220 kbps, a second after the join, and a freeze of 2 s. Rapid rejoins on mobile links reproduced such collapses. A train of one audio packet counts as a sample only when it is slow, so it selects the jitter's outliers, and the rebound then set a ceiling. Now short trains lower the estimate only gradually unless there is a queue or loss, and a token bucket needs delay or loss. Of 15,940 sessions on 400 to 1,300 kbps, 2 instead of 12 fell below 260 kbps, for 3 instead of 110 allocations. A slower decrease of the measured jitter had no effect.

A budget of keyframe requests per viewer was not built. Such requests were already deferred, and joins and downshifts set the keyframe rate of a large meeting.

## Token buckets

| Change, cumulative | Smooth in virtual time |
|---|---|
| Before | 63% |
| A trial first sends 64 kB above the ceiling, so slowly that only 4 kB queue | 77% |
| After two overloads at one rate, only a trial lifts the ceiling | 87% |
| The pacer follows the trial's rate | 98% |

The cost is the upshift: within 2 s from 47% to 12%, although within 5 s from 95% to 99.7%.

## Downloads

Results in the test bed are mixed. With steps beside a download, smooth viewers rose from 30% to 53% and downshifts within 2 s from 94% to 98%, but upshifts within 2 s fell from 65% to 50%. Beside a steady download, smooth viewers fell from 46% to 39%, and the single run of RFC 8867 5.6 went from 8% to 23% frozen. It is 41% at f7eff17. Removing the limit of 60% gave 42%, the higher ceiling after a trial 35%, and the floor after a fall or the spacing of retransmissions 41%, so the cause remains unknown. Forward error correction for base layers is still untried.

## The last figures of the testbed

The testbed had its own viewers and source, with no engine. Its cases now run in the simulator. It was last present at commit cbde377.

`go run ./internal/media/testbed/report -seed 21` runs 1,000 viewers per case for a minute, on the link classes of `scenarios/defaults.yaml`. Steps go to between 120 and 2,500 kbps and back.

| Case | Smooth | Enhancement ratio | Downshifts within 2 s | Downshift median | Upshifts within 2 s / 5 s |
|---|---|---|---|---|---|
| Steps | 100% | 0.999 | all 1,317 | 0.36 s | 98.6% / 100% |
| Steps, 1 s queue | 100% | 0.999 | all | 0.42 s | 97.8% / 100% |
| Steps, 20% of feedback lost | 99.9% | 0.999 | all | 0.42 s | 96.0% / 100% |
| Steps, 10% of keyframe requests lost | 100% | 0.999 | 99.9% | 0.36 s | 97.9% / 100% |
| Steps, 200 ms round trip | 98.9% | 0.993 | 99.9% | 0.66 s | 94.2% / 100% |
| Steps, 30 kB token bucket | 97.9% | 0.998 | 98.3% | 0.42 s | 11.2% / 98.0% |
| Steps beside a TCP download, 50 ms queue | 53.0% | 0.858 | 97.9% | 0.48 s | 49.5% / 74.8% |
| Decline by 12% every 4 s | 100% | 0.999 | 99.96% | | |
| 3% random loss | 100% | 0.995 | | | |
| 30 ms of jitter | 100% | 0.997 | | | |
| Round trip rises by 100 ms | 99.8% | 0.995 | | | |
| TCP download on 3 to 10 Mbit/s | 41.2% | 0.863 | | | |

`go run ./internal/media/testbed/report -case provider-collapse -viewers 11000 -seed 21 -plot FILE` puts 10,000 viewers on one link. Link figures are from the worse of the two limited phases, at commit e207003.

| Policy | Smooth | Utilization | Drops | Throughput variation | Padding | Keyframes per source and minute |
|---|---|---|---|---|---|---|
| Groups | 100% | 0.87 | 0 | 0.026 | 9% | 11 |
| Groups without zone controllers | 99.3% | 0.88 | 0 | 0.028 | 8% | 11 |
| Independent backoff | 29.7% | 0.91 | 17% | 0.020 | 6% | 43 |

![Capacity and offered, rendered and dropped rates of the shared link under the three policies](provider-collapse.svg)

`go test -v -run RFC8867 ./internal/media/testbed` runs the cases of RFC 8867, section 5, with 30 ms of jitter and a 300 ms queue. Each is one run, and the competing flows' figures vary widely with small changes.

| Section | Rendered kbps per flow | Frozen time |
|---|---|---|
| 5.1 Variable capacity | 605; downshift and upshifts 1.1 s | 0 |
| 5.2 Variable capacity, two flows | 1,029 and 711 | 3% and 8% |
| 5.3 Congested feedback | 1,299 | 0 |
| 5.4 Three flows on 3.5 Mbit/s | 1,241, 1,065 and 678 | up to 6% |
| 5.5 Five round-trip times on 4 Mbit/s | 1,255, and 331 to 733 | up to 14% |
| 5.6 Long TCP flow on 2 Mbit/s | 626 | 23% |
| 5.7 Short TCP flows on 2 Mbit/s | 901 | 0 |
| 5.8 Pause and resume | 1,302, 733 and 814 | up to 7% |

## Recorded runs

Unless marked as simulated, these are real processes of commit 476af7e or earlier. The provider's collapse ran on a VM with 8 vCPUs.

| `provider-collapse.yaml --scale 0.15` | Smooth | Late downshifts | Utilization | Drops | Throughput variation | Recovery |
|---|---|---|---|---|---|---|
| With groups, seed 201 | 100% | 0 | 0.88 | 0 | 0.030 | 3.6 s |
| The same on this version, simulated, seed 3001 | 100% | 0 | 0.89 | 0 | 0.030 | 4.9 s |
| `--no-provider-groups`, seed 201 | 12% | All 1,482 | 0.68 | 10.6% | 0.110 | None |
| The same on this version, simulated, seed 3001 | 19% | All 1,567 | 0.57 | 21.8% | 0.100 | None |

| Seconds frozen in 45 s, Chromium 156, three runs | Released version | With copies | Repeated packets |
|---|---|---|---|
| Round trip of 600 ms, no loss | 0 | 0 | 0 |
| 600 ms, 0.5% loss | 13.5 to 19.0 | 0 | 50% |
| 150 ms, 4% loss in bursts of 4 | 12.1 to 18.7 | 0 to 0.5 | 53% |

These are from `GALEMEET_TEST_ROUNDS=3 make test-network` (`lossy_link.test.js`), on 8 cores of a shared AMD EPYC VM.

```
go test ./internal/loadtest/simulator -v -run 'Layers|Impairments|Outages|RFC8867|SharedLink' -seed 21
go test ./internal/loadtest/simulator -v -run ScenarioFile -scenario $PWD/scenarios/link-steps.yaml -seed 7
```

The second lists one run's slow shifts and freezes. The first runs steps, deep queues, token buckets, loss, jitter, outages, downloads, provider collapses and the cases of RFC 8867, section 5, in the [simulator](../docs/simulator.md), and prints their figures. Flows that share a bottleneck and are too few for a provider group do not converge to equal rates, and are frozen for under 1% of the time on average in these tests. Five viewers whose base layers and audio need 77% of a shared link are frozen for 0.1% of the time with a queue of 250 ms. With 100 ms it is 2%, and 17% in the worst of 24 runs.
