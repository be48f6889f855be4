# Controlling viewers behind one bottleneck

## Problem

10,000 viewers share a link that falls from 2,500 to 380 kbps each, then rises to 900 and 2,500. From 5 s after each change it must be 80% used, with 1% drops and 5% variation at most. With layers of 168, 555 and 1,310 kbps, that needs a stable mixture: about 45% of the viewers one layer above the others. No viewer can see the bottleneck: its bursts pass at the speed of its own line.

## Policies

1. **Independent jittered backoff.** Each viewer sets a ceiling at its delivered rate and tests it with padding, after 0.7 to 10 s. It remains the fallback, and `disable_provider_groups` selects it.
2. **A budget of upshifts**, growing on success and cut on failure. Not built: every probe would be a layer switch, a keyframe for a whole meeting, and a reversal if it fails.
3. **Pulses of padding at agreed wall-clock times.** Not built: it needs clocks within about 30 ms and a leader per group.
4. **A dithered fair share, measured with a ramp of padding.** Built. Every forwarder sees the shared queue fill at the same moment, which synchronizes them with no clock and no leader. The zone controllers only average the result.

| | Simulation, 10,000 viewers, seed 21 | | Real processes, scale 0.3 | |
|---|---|---|---|---|
| | Groups | Independent | Groups | Independent |
| Smooth | 100% | 29.7% | 99.97% | 10.7% |
| Utilization | 0.87 | 0.91 | 0.89 | 0.72 |
| Drops | 0 | 17% | 0 | 9.1% |
| Throughput variation | 0.026 | 0.020 | 0.033 | 0.129 |
| Reversals per minute, p95 | 0.5 | 2.2 | 0.9 | 4.8 |

Real processes ran on 16 cores of one shared 32-vCPU AMD EPYC VM, once each. The expected failure of independent viewers was oscillation. In simulation they instead hold the queue full, with a steady throughput and so much loss that most freeze. Real processes show both. The price of groups is padding: 6 to 9% of the bottleneck while it is limited.

Without the exchange, twelve forwarders with 800 viewers each still did well (99.3% smooth). With 250 each their shares drifted apart (81 to 94% smooth), and with 4 each they do not detect the event.

## Changes, in order

Simulation, 3,000 viewers on the link.

| Change | Effect |
|---|---|
| First version | 79% smooth, variation 0.164 |
| In overload, divide the delivered bytes by all members. Those who receive nothing report nothing, which made the first cut twice too high. Also limit members that first report the queue after the measurement | 100% smooth, variation 0.057 |
| Smooth small corrections, measure only while the queue stands, and allow for the lag of the padding | Variation at most 0.036 |
| Cut to 55% instead of 70% in overload, and limit silent members. Every viewer needs a keyframe at once, and those were being dropped. Repairs were also allowed again; denying them had delayed downshifts on real processes to 2.06 s | Slowest downshift from 1.86 to 1.26 s |
| Carry the remainder of padding packets over. Rounding up sent more than the ramp, so the capacity read low | Utilization from 0.82 to 0.88 in the worst seed |

The dither is per meeting, not per viewer, because a keyframe goes to the whole meeting: otherwise a change of the share by 3% would touch most meetings.

## Margins

A full-size run had 3 of 4,938 downshifts at 2.2 s. In virtual time with the production loop and client, the changes for [the tail of downshifts](bandwidth-estimator.md#the-tail-of-downshifts) took the median from 1.32 to about 1.05 s and p99 from 1.61 to 1.16 s. A tenth of a second of that came from requesting keyframes only when the shared queue is about to drain.

Seed 4107 at scale 0.3 then failed on real processes with a variation of 0.0525, after one high measurement of the share. After two steady measurements, a rise below 50% must now be repeated. The ramp also starts at 8% of the share instead of 0. Together these took the variation in six virtual runs from between 0.033 and 0.045 to between 0.024 and 0.036. Seed 4109 on real processes had 0.027.

## False detection

- TCP downloads on many separate lines looked like one queue, and viewers lost half their enhancement layers. Requiring similar delays (a coefficient of variation below 0.25) fixed that for mixed lines.
- Downloads that start together on identical lines still passed, which a run of `unstable-links.yaml` showed. Moderate loss must now last 800 ms, and heavy loss must outlast the first measurement. Those viewers went from 61 to 79% smooth to 100%.
- A longer route together with random loss is indistinguishable at first. The group cuts three times, the last time deeply, and lets go if the delay has not moved. Without the deep cut, a steadily falling capacity was mistaken for this, and the release offered up to three times the capacity.
