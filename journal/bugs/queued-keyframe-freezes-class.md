# queued-keyframe-freezes-class

**Found by** a model in a sweep of `narrow-uplink.yaml` in the simulator.

**How it showed.** In 1 to 2 of 100 runs, a whole class froze for 200 to 233 ms on unimpaired links.

**Cause.** In all three traced seeds, a publisher with 1.5 Mbit/s added its third layer with a keyframe, and sent another one 0.3 to 0.4 s later. That waited behind the backlog of the first, arrived after about 500 ms, and made the encoder skip pictures. The forwarder spaced its requests by a keyframe's transfer time only once the transfer had ended, so it could ask during it. The Go client's `EncoderTarget.MaxKeyframeBytes` also ignored the pacer's queue.

**Fix.** Each packet of a keyframe postpones the next request. The client's limit subtracts its queue, down to a third.

| Violations in unused seeds of 4 classes of 12 for 20 s, with uplinks of 1,400 to 1,900 kbps | Check 9 | Check 10 |
|---|---|---|
| 200 seeds, before and after the client's change | 17, 3 | 4, 4 |
| 600 further seeds, before and after the forwarder's | 29, 6 in as many seeds | 14, 19 |

**Wrong guesses.** A viewer's wait for a keyframe's layer was suspected, but two of the seeds freeze without it. The client's change alone left a frozen class in 1 of 72 seeds.

**Remainder.** No class froze in 70 further seeds of `narrow-uplink.yaml`, but 7 of them froze one viewer once. Two such freezes were looked at: both followed a late picture within 4 s of the viewer's link recovering. Their cause is not known.

**Cost.** A downshift that is decided during a slow keyframe now waits for the documented spacing. The enhancement ratio did not change. Browsers were not measured.

**Test.** `TestKeyframeRequestWaitsForTheTransferOfThePreviousKeyframe`, `TestMaxKeyframeBytesLeavesTimeForQueuedPictures`.
