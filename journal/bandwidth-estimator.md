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
- After re-homing on a link that had just fallen, a replay kept pictures late for a second. Below 1,000 kbps, replays now use only the spare rate. That fixed one of two seeds of `school-hour.yaml`. On two of three seeds it raised the longest fault freeze to 1.5 s. In the other failing seed the viewer had just become the speaker, and the previous speaker's silent audio was still reserved; releasing it sooner is the next idea.

## Wrong guesses and failures

- Counting every delayed packet as queued behind its predecessor looks simpler, but after a step in the round trip it measures the send rate and calls it the capacity. Bursts now decide whose queue a standing delay is.
- Raising the ceiling to half of a failed trial's rate passed a token bucket's burst for capacity. The delivery rate after the failure is used instead. Reversals behind a bucket fell from 19 to about 7 per minute (p95), but only 58% of those viewers are smooth, because each trial loses media packets. The next idea is to learn the bucket's size and stop a trial just before it is empty.
- For a drop beside a TCP download (91 to 94% within 2 s), ignoring loss for a second after the drop changed nothing in the test bed, and neither did pacing the retransmissions. Both were discarded. The floor at half the link had no effect there either; it was kept for the failures seen on real processes. The next idea is forward error correction for base layers.
- More headroom for sources with frequent keyframes had no measurable effect in the test bed and was discarded.
