# The scored client recovers from loss as a browser does

## Problem

Browsers on lossy links froze for 3 s where synthetic viewers never did ([first findings](stricter-benchmark.md#chromium-sends-one-nack-above-the-base-layer)). The benchmark hid a fault of the forwarder.

## What libwebrtc does

From its source at M150. Firefox embeds the same receiver; the copies of its `VideoConduit.cpp` that were available are older, and set a history of 1 s, which gives the same timeouts. Firefox's NACKs were not traced.

| Behaviour | Source | The Go client before |
|---|---|---|
| A continuous frame clears all earlier NACKs. A base frame is continuous without the upper layers of earlier pictures | `FrameContinuous`, `NackRequester::ClearUpTo` | Repeated every NACK |
| A NACK is repeated after the round trip, which is 100 ms unless the browser sends media | `NackRequester` | The real round trip plus 20 ms |
| A PLI follows 3 s without a picture, and is repeated every 3 s | `DetermineMaxWaitForFrame` | 700 ms, then every 200 ms |
| A complete keyframe is decodable at once | `FrameBuffer` | Waited a round trip for earlier packets |

The client now does all four. It follows the base layer by picture ID, so it also knows when a gap hides a whole picture.

## Options for the browsers' freezes

| Option | Verdict |
|---|---|
| `rtx-time=233`, which makes the timeout 700 ms | Not built. Chromium reads it only from an edited local offer, Firefox not at all, and a still screen would ask for a keyframe every second |
| Present a picture as one frame, so that no base layer is continuous alone | Not built. Hardware decoders need the layers' sizes |
| A history of 512 transport-wide sequence numbers, from a session's first loss | The previous design. It missed that first loss, and gave up silently |
| The latest transport-wide sequence number in the slot's own history, and a keyframe request whenever a repair is abandoned | In use |

Simulations, means of 8 seeds from 41; the first column has 24 seeds of capacity steps at a round trip of 200 ms.

| Client and forwarder | Downshift p50 | Smooth in `busy-households` at 0.4 | `link-steps` at 0.3 | `distant-links` at 0.4 |
|---|---|---|---|---|
| Both as before | 806 ms | 0.989 | 1 | 0.961 |
| Both new | 783 | 0.967 | 0.997 | 0.957 |
| Also base layers from feedback | 806 | 0.969 | 0.998 | 0.959 |
| Also that, and one repair per round trip | 775 | 0.971 | 0.999 | 0.964 |
| One repair per round trip, without base layers (in use) | 781 | 0.964 | 0.998 | 0.963 |

The last four differ by less than their seeds do. Base layers from feedback lowered the utilization of a collapsed shared link from 0.877 to 0.865 in 24 seeds, with one seed at 0.73, so they are left to NACK.

All those variants ended a feedback gap of over 64 packets with a keyframe. Four lost feedback packets are such a gap, and the keyframe takes up to 1.5 s. At 3% loss in bursts of 2, 5 of 18 seeds then failed, with a smooth share of 0.965. Repairing the gap where the link has spare capacity gave 0.998 and no failure; the old client had 1. The table was not measured again with that rule.

The school hour at scale 0.3 had 0.9945 to 1 with the new client on the old forwarder, of which one seed failed check 9, and 0.9976 to 1 with both.

What remains is real: a lost NACK or repair now costs a feedback interval more, and Wi-Fi that loses bursts of 4 shows it. Sending the second repair twice is untried.

## Cost

A sent video packet stores 2 more bytes in a history entry that it writes anyway, and a slot grows by 512 bytes. A session with losses saves its table of 4 kB and a second parse of each feedback packet. `BenchmarkLoop` on a 2-vCPU VM, six alternating runs, could not resolve a difference: medians of 3.9 and 4.1 µs per picture for lectures and of 6.6 and 6.7 for classes, with ranges of 25% either way.
