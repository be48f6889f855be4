# Screens, replays and layers in real browsers

Chromium 156 and Firefox ESR 153 against real processes, on 8 cores of a shared 32-vCPU AMD EPYC VM. Links are a kernel `tbf` with a burst of 6 kB and a queue of 200 ms.

## A page of text on a narrow link

A slide of 1080p text is one picture of about 100 kB, which takes 2 s at 400 kbps. The cursor paused at a backlog of 600 ms and asked for a keyframe of the same size, so the viewer saw nothing for 20 to 60 s. Each step below exposed the next cause.

| Step | At 400 kbps |
|---|---|
| The cursor queues, the log keeps 20 s, the allocation caps the screen's rate | First picture after 14 s, with 35 keyframe requests and 355 repairs |
| Each pending repair is queued once | 6.1 s. The estimate jumped between 400 and 6,000 kbps, because the bucket passes short bursts at once. Even a viewer without a limit asked for keyframes: the encoder skips pictures for 3 s after a large one, which is the viewer's timeout |
| A window of packets in flight that follows the delivered rate; requests are ignored during a slow picture or such a pause | 5.9 s, of which the wait for the keyframe was about half. No request and no keyframe in two slides |
| A playout delay of zero | Before it, Chromium held received pictures for up to 2.4 s, because it took their transfer time for jitter |

A second viewer in the same test page then seemed to get no picture at all. That was the test: Chromium does not play a muted video element outside the viewport.

What remains is the sender's. Its pacer runs at about 1 Mbit/s without a camera, so a viewer without a limit waits 0.8 s. Often it waits 1 s longer: the encoder skips the changed picture, and a still screen is encoded again only after a second. A minimum frame rate on the track shortens that, but the encoder spends each further picture on quality, which a narrow link must carry too. With a slide every 6 s, 8 slides each:

| Minimum frame rate | Sent | Without a limit | At 400 kbps, beyond the transfer time | Keyframes |
|---|---|---|---|---|
| None (in use) | 243 kbps | 0.8 to 2.0 s | 0.1 to 1.1 s | 0 |
| 2 | 315 kbps | 0.8 to 1.5 s | 0.1 to 1.9 s | 0 |
| 4 | 396 kbps | 0.8 to 1.5 s | up to 2.5 s | 3 |
| 10 | 472 kbps | 0.8 to 1.5 s | 1.0 to 3.0 s | 6 |

Without the rule that ignores requests, slides 4.5 s apart took 0.8 to 6.1 s even without a limit, with 6 keyframes for 8 slides.

A trace of the sender's statistics showed when the picture is skipped: for 100 to 900 ms after each refinement of the previous slide, which has up to 45 kB. The client now polls those statistics every 100 ms, and has the track repeat only a picture that was captured and not encoded. `ImageCapture.grabFrame` does that, because a new consumer makes the source refresh. Beyond the transfer time, 16 slides each took at most 711 ms at 400 kbps, 193 at 500, 398 at 600 and 758 at 800. Ten more at 800 kbps took up to 907 ms, at a load average of 150. A hidden tab's timers may be throttled, which brings the old delay back; that was not measured.

The allocation first gave a screen its measured rate. That peaks after a slide, and suspended thumbnails for 1 s on links that carry both. The excess over 300 kbps now comes only out of enhancement layers.

A replay of any age would spare all keyframe requests of newcomers, but show them content from before their admission. The limit is 5 s.

## Lag after a change of source

The slot continued its timestamps from the old source's last picture, also for a keyframe of 1 s ago. All pictures of the new source were then due 1 s late, and the browser needed 4 s to adapt. The offset now follows real time, and the replay is squeezed 256 to 1 before the newest picture. Pictures were 544 ms old 0.7 s after a switch before, and 32 to 48 ms in 12 switches after, against 40 ms in the steady state.

## From a thumbnail to 720p

A reconfigured Chromium encoder sends a keyframe of its base layer, and adds the others 25 ms later without one. The upshift then waited for the deferred interval.

| Version | Time |
|---|---|
| Before | 1,007 to 1,069 ms from the subscription |
| Layers that are added within 300 ms of a keyframe lift that interval | 867 to 1,052 ms from the start of speech. The request still came after 510 ms: the keyframe's announcement of one layer hid the others until the next maintenance |
| The announcement is corrected | 746 to 824 ms from the start of speech, in 6 rounds |
| The client raises `maxBitrate` before it adds the layers | 473 to 583 ms in 15 rounds, against 751 to 880 ms. The earlier times include up to 100 ms of polling. With that polling, the median on a loaded machine fell from 1,133 to 718 ms |

Chromium's log showed why the first keyframe lacked the upper layers: the restarted encoder still had the rate of the previous `maxBitrate`. With the higher rate in place, one keyframe has all layers. For the few milliseconds between the two updates, the base layer may use that rate.

The forwarder ends a keyframe before a layer that would be over 400 ms late, and the encoder's restart now counts toward that. A publisher that slow shows 360p first, and [720p with a deferred keyframe](bugs/slow-encoder-delays-upshift.md).

A second model timed the first picture of 720p from the subscription, with real Chromium on 4 cores and 3 or 4 rounds per cell:

| Viewer's link | 792946de | One keyframe |
|---|---|---|
| Unlimited, round trips of 20 to 300 ms | 459 to 659 ms | 231 to 402 ms |
| 1,500 to 2,200 kbps | 570 to 645 ms | 395 to 543 ms, and once 1,132 ms |
| 300 kbps until the subscription and then 5,000, with a round trip of 200 ms | 784 to 1,107 ms | 1,113 to 1,240 ms |

The last row is a viewer whose estimate admits the layers only after the keyframe. The single keyframe has a second cost, because its transfer directly follows the encoder's restart. The switching viewer's longest gap between pictures rose from about 110 to 230 ms on unlimited links, and from about 160 to 430 ms on the narrow ones. A thumbnail of the same camera on an unlimited link had about the same gaps as before, unless the publisher's uplink was narrow: at 1,600 kbps, 307 to 374 ms instead of 187 to 208.

## After an uplink limit

Chromium raises its estimate by 8% per second and needed 16.5 s from 300 kbps to 720p. Its source has two triggers for a probe. A change of `maxBitrate` works only while the sender is application-limited, which it is not. A higher maximum in the remote description always does. The client raises `b=AS` by 1 kbps every 2 s while the estimate is too low: 1.2 to 3.3 s in 4 rounds.

Four rounds were too few. In 80 runs on all cores of the loaded VM, 21 took up to 3.2 s and 59 took 4.3 to 8.4 s. In traces of the slow runs, `availableOutgoingBitrate` stays at 150 to 200 kbps for 2.7 to 4.5 s after the limit ends, whatever the client requests, and a later probe then raises it to over 2 Mbps. The likely cause is that Chromium sends no probe while its loss-based estimate limits it; this was not checked in its source.

The source confirms it: `ProbeController` sends nothing while the loss-based estimate limits, and that remembers 15 observations of at least 250 ms. The client's own probes caused the loss. One is 6 kB, which the token bucket passes, so the estimate jumped, and the encoder overflowed the queue. The picture also froze for 0.3 to 1.8 s in each 5 to 11 s under the limit.

| Policy while the estimate is low | 720p after | Frozen under the limit |
|---|---|---|
| Probe to the maximum every 2 s | 1.1, 3.0, 5.7 s | 0.3 to 1.8 s |
| Double `b=AS` step by step | 1.6, 3.3, 9.2 s | 0 to 1.0 s |
| Hold the estimate for 0.75 s, try 1.5 times that for 1.25 s, and only then lift the limit | Median 2.7 s in 26 rounds; three took 5.5 to 6.8 s | 0.2 s once |
| The same, holding 0.8 or 0.9 of the estimate, with trials of 1.7 to 2 times that | 10 of 18 over 5 s at the worst moment, against 1 of 6. A blocked probe makes the rate spiral down | Up to 0.3 s |

All those rounds ended the limit with `tc qdisc delete`, which also drops the queue. Each of the slow ones began with that loss, during a trial. A link that gets faster delivers its queue, as the link emulator does, so the test now raises the rate instead. **That is a change of the test's workload**, made together with lowering its bound from 10 to 5 s. Then 13 rounds at random moments took 1.4 to 4.2 s, and 13 that ended just as a trial failed took 2.1 to 4.4 s. Trials of 1.4 times took 1.3 to 5.5 s. A limit that ends with a burst of loss still takes up to 7 s.

More rounds showed a tail also when the rate is raised: 3 of 40 took 5.4 to 6.2 s on 8 cores. In traces of the slowest rounds, the limit was lifted while Chromium sent no probe. The client then waited 2 s, and ran another hold and trial.

| After a trial, 6 or 12 runs at once on a loaded 32-vCPU VM | Rounds | Over 5 s | Longest |
|---|---|---|---|
| One request for a probe, and 2 s until the next hold | 42 | 1 | 5.2 s |
| The hold starts after 1 s if the estimate has not risen | 48 | 1 | 5.5 s |
| The request is repeated while the estimate keeps the trial's rate; otherwise the hold starts after 1 s | 96 | 0 | 4.2 s |

The mean estimate under the limit stayed at 220 to 225 kbps. Frozen time under the limit, and an end by `tc qdisc delete`, were not measured again.

Other ways out of the loss-limited state were rejected on paper. A route change resets the estimator, but interrupts the path. `x-google-min-bitrate` overrides it, but then nothing backs off. Feedback that omits losses would blind the sender behind a policer.

Firefox reports no estimate, and the client does nothing for it: 25.0, 25.3 and 26.2 s. libwebrtc also probes when an application-limited sender's `maxBitrate` changes, but the page would have to starve the picture every few seconds to get there.

[Recovery after an uplink limit](uplink-recovery.md) has the later attempts in both browsers, and the policy in use.

## Simulcast for Firefox

| Design | Verdict |
|---|---|
| One stream per encoding throughout | Routes, relays, positions and keyframe requests would all need the encoding |
| Assemble SVC-like pictures | The encodings have unrelated timestamps, and loss in one would delay the others |
| One log in arrival order, with only the keyframes aligned | In use. The cursor skips the lower layers, and everything else is unchanged |

With sizes of 180, 360 and 720, Firefox announced those sizes but encoded all three at 320x180. An earlier trial had worked only because its sizes were 136, 270 and 540. The guess is that exact doubles select libwebrtc's single-pass encoder. Listing the largest encoding first also worked, but then a low estimate started the largest and not the smallest. The base is now 176p. A viewer received 129, 413 and 1,090 kbps.

`L3T1_KEY` needed no change: every layer decodes. Leaving out the lower layers between keyframes would save up to 46% of a 720p viewer's rate, but the client never selects that mode, and no hardware encoder was available to test it.
