# Long, lossy and shared home links

Figures are from the simulator unless stated, which ran on 8-vCPU VMs. `random-links.yaml` has about 530 downshifts per seed.

## Timeouts

One timeout of 2 s covered the TCP, TLS and WebSocket handshakes and the first message: four round trips, so no satellite student was admitted in time. The Go client now restarts the timeout at each handshake and adds two round trips to every timeout. A browser shows no progress, so it gets 5.5 s, which grows with each attempt that it ends. The servers' timeouts were already 5 s or more.

The join still has seven round trips, 4.3 s at 620 ms. Sending the join with the upgrade request would save one, but a browser's offer is too large for `Sec-WebSocket-Protocol`, and the Go client may use nothing that a browser lacks. Not built.

## Repair

A picture has 400 ms beyond the propagation delay. Above a round trip of about 530 ms every loss is a freeze, and above 250 ms every lost request or lost repair is one.

| Option | Result |
|---|---|
| NACK only | `distant-links.yaml` 48.7% smooth (6 seeds); 21 weak Wi-Fi viewers per run of `busy-households.yaml` not smooth |
| A copy of each packet on the RTX stream, 60 ms later, once a repair was nearly late | 97.1%; 5.5 viewers. Chosen: every receiver decodes it without negotiation |
| The same, starting at 300 instead of 400 ms | 97.4%, within the noise |
| ULPFEC or FlexFEC | Not built, so not compared. It would cost fewer bytes than copies, but needs an encoder per viewer after the rewriting of sequence numbers, and a decoder in the Go client |
| Retransmission from transport-wide feedback | Added later for enhancement layers, which Chromium requests only once. It does nothing for a round trip above the deadline |

Real Chromium through a relay on loopback, 40 s, one run each, on 8 cores of a shared VM:

| Link | Freezes without copies | With copies | Repeated packets |
|---|---|---|---|
| 600 ms, 0.5% loss | 16.5 s | 1.2 s | 50% |
| 150 ms, 4% loss in bursts of 4 | 6.1 s | 0.7 s | 51% |
| 600 ms, no loss | 0 | 0 | 0 |

With the final code, which also repairs enhancement layers from feedback, and bursts of exactly 4 packets, neither link froze.

The trigger is the age of a requested packet. That was wrong on a late loop, where every repair is old: a passing overload gave all viewers copies and kept the loop overloaded. A loop without spare time now neither starts nor sends them.

Waiting 500 instead of 300 ms for a publisher's repair, with 10 instead of 5 requests, took `random-links.yaml` from about 97.0% to 98.3% smooth (14 seeds).

## Keyframes on a narrow uplink

With arrivals every 2 s, the teacher sent a keyframe per second. At 15 times a mean picture on an uplink that is 85% used, each takes about 400 ms, and every viewer waits for it. Three causes multiplied them: newcomers were urgent, a viewer took the backlog of its own downshift's keyframe for a reason to ask again, and a request that left just before the keyframe's first packet arrived was not seen as crossed.

| Uplink of 700 to 2,000 kbps, ratio 15, 30% of the students stepping, 10 seeds | Smooth |
|---|---|
| Before | 74.9% |
| Deferred requests spaced by 8 times the transfer time, newcomers from the log | 79.6% |
| Also let the uplink drain before an urgent one | 83.8% |
| Spacing 12 times, up to 5 s | 88.1%, but a newcomer without a replay would miss its 5 s |

The final rule starts at a transfer time of 280 ms. Starting at 150 ms cut the upshifts within 2 s from 96% to 73% at ratio 12, and gained nothing. It reaches 82% at ratio 15.

The rest is the keyframe itself. One that needs over 400 ms is late for all viewers, and each downshift needs one. Dropping the publisher's top layer would avoid that, but fails the enhancement ratio of every viewer instead.

## The controller

Each of 20 rules was switched off alone, on 14 seeds of `random-links.yaml` (7,300 downshifts, 9 late and 199 above 1.4 s with all rules) and 5 of `busy-households.yaml`. That is fewer than the 100 seeds asked for, and counts of late downshifts this small are noise.

| Rule | Without it | Kept |
|---|---|---|
| Pace at an unconfirmed decrease | 277 above 1.4 s | Yes |
| Request keyframes only when the queue is about to drain | 245 | Yes |
| A new repair budget at a downshift | 18 late | Yes |
| More margin for base layers while a queue stands | 213; after the rewrite 283 instead of 249 | Yes |
| Raise the ceiling after a failed trial | No change; after the rewrite 31 instead of 15 late | Yes |
| Confirm a bucket by a second overload; track large falls for the ceiling and for the margin; discard samples after loss; excuse the first loss; let loss confirm a sample; trust samples during a rebound; lift an unhidden ceiling early; a floor for trials on the own link; follow small falls slowly | No change beyond the noise | No |

Traces of the late cases then showed that most came from ceilings that were too low or stale, not from slow detection:

- Beside a download a full queue passes only the first packet of each burst. The ceiling was set at 175 kbps on a link of 1,850 kbps. It now ends when bursts show a capacity that explains the loss: 28 to 5 late of 1,690.
- A download failed every trial, so a ceiling stayed for 30 s. It now ends when the queue grows without a trial. That rule doubled the frozen time of media flows that share a queue (21% against 11%), until it was limited to links that bursts measure well.
- On a trace, a trickle of feedback restarted the timeout, and the limit on bytes in flight was 2 MB at the stale estimate. The age of the oldest packet in flight replaced both: from 124 of 399 late to 0 of 798 (the scorer changed in between).

Later, pausing tiles behind a collapse took the late downshifts from 32 to about 15 of 20,900. Yet on unused seeds the tail is no better than that of the previous controller: 101 of 98,399 against 16 of 20,806. The goal of none in 100,000 is not met. The gains are on traces, beside downloads and on long paths. In `unstable-links.yaml`, 8 instead of 29 downshifts are late without address changes.

Wrong guesses: a lower state prolonging a higher one made every overload escalate to base layers. Counting the loop's own stall as the path's suspended all viewers after a blocked write. Lifting a ceiling whenever the measured capacity had halved tripled the freezes behind token buckets.

## Provider groups

On a ramp the shared queue grew for 2 s before the group reacted to loss, and its cut to 55% then suspended thumbnails for 3 s. In `busy-households.yaml`, downloads that start together passed for one queue, which caused most of that scenario's failures.

| Change | Effect |
|---|---|
| The first cut takes no base layer if all fit | `provider-ramp.yaml`: from 1,922 of 5,286 late to about 5% |
| Entry by weighted evidence, faster the more members agree | `busy-households.yaml`: from 74% to 94% smooth, together with copies |
| Scale a cut by the share of the members who follow it | 189 to 77 of 11,168 late. Most members are limited by their request or their base layers, so a cut of 11% removed 4% |
| Treat fast growth of the queue as an overload | 1,610 to 13 late of about 18,400 on the tuning seeds, but 1,169 of 53,254 on 28 others, nearly all in 4 runs. See the next section |
| Except under a ramp of padding | On those 28 seeds, 1,693 to 38 freezes on unimpaired links, and about as many late downshifts |
| Subtract jitter from the members' delay | Enhancement ratio of five flows in RFC 8867 from 0.49 to 0.88 |
| Leave as soon as the delays differ | Discarded: they also differ while a real queue drains, and the group let go in a collapse |
| Enter when packets arrive 1% slower than they left | Discarded: noise reaches that on a longer route. The delay must exceed the one first agreed on |
| Apply cuts without the fleet's agreement | Discarded: reversals rose from 1.9 to 2.8 per minute |

## A declining provider link

Traces of `provider-ramp.yaml` seeds 103, 120, 121 and 123 showed one cause. A group rested for up to 1.5 s after a measurement, and only 20% loss ended the rest. When the capacity fell below the share in that time, the queue grew to its full 200 ms.

| Change, on the tuning seeds 101 to 132 | Late of 60,780 | Runs with over 50 late | Unexplained freezes |
|---|---|---|---|
| None | 1,169 | 4 | 62 |
| A: measure again when the queue grows during a rest. Chosen | 148 | 1 | 372 |
| B: cut at once whenever the measured capacity is below the share | 627 | 3 | 780 |
| A and B | 381 | 2 | 288 |
| A and B, and measure again if the queue has not drained when the fleet agrees | 346 | 2 | 358 |

On the unused seeds 133 to 196, A took the late downshifts from 4,131 to 1,090 of 122,162, such runs from 19 to 6, the freezes from 499 to 79, and the worst run from 89.4% to 99.9% smooth. The metrics of `busy-households.yaml` and `unstable-links.yaml` did not change (32 seeds each).

With the Go client's fix below as well, those seeds have 1,451 late downshifts, 8 such runs and 92 freezes. Seed 150 is then only 60% smooth, with late downshifts at the collapse at 75 s. It is not traced.

Most of the remaining late downshifts start at 43 s. In seed 131 the group had just raised its share from 1,476 to 1,797 kbps on the falling link, and needed two cuts to undo that.

In seed 108 the freezes follow a deep cut: base layers then exceed the share, and the capacity, which is scaled from the share, is too low. Bounding the base layers' share by the delivered rate left 3 freezes on 56 seeds from 133, but 251 on 25 tuning seeds, and seed 130 was 64% smooth. Discarded.

## Failures on unimpaired links

`school-hour.yaml --scale 0.3` failed on 7 of the seeds 1 to 160, and `link-steps.yaml` on 1 of 201 to 232. Six were traced, and none involved the detection of downloads. The halved estimate of the real `link-steps.yaml` run did not recur with its seed, so that detection is unchanged.

| Seeds of `school-hour.yaml` | Cause | Result |
|---|---|---|
| 68 | No media for 2.5 s after an address change. The Go client armed its silence timeout only if the last datagram was RTP | Fixed. Late downshifts went from 63 to 55 in `unstable-links.yaml` and from 50 to 47 in `busy-households.yaml` (32 seeds each) |
| 8, 29, 115 | A freeze of 0.2 s that ends exactly at the viewer's address change. The pictures in flight are lost, and their capture times precede the exclusion | Open. The checker counts it, and no sender can avoid it |
| 37 | The publisher's address changed during the viewer's downshift | Open |
| 35 | One slow sample lowered the estimate from 484 to 415 kbps, because the next window still included it and so confirmed it | Open. Requiring the newest sample to confirm a fall alone was within the noise: 55 instead of 50 late downshifts in `busy-households.yaml` and 56 instead of 63 in `unstable-links.yaml` (32 seeds each). Discarded |
