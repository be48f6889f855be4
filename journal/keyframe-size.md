# Layers whose keyframes fit

## Problem

`narrow-uplink.yaml` failed check 9 on every seed. Its keyframes are 12 mean pictures, or 400 ms of the stream, with a spread of 15%. A picture is late after 400 ms. Each following one gains about 23 ms, so a keyframe of about 510 ms makes five pictures late, which is a freeze. The pacers hold that wait, so no link's queue shows it.

The delay of each picture in seeds 2 to 4 showed three cases.

| Case | Example |
|---|---|
| One large keyframe on the publisher's uplink. All its viewers freeze | 337 kbit on 769 kbps: 522 ms. The encoder then skips four pictures |
| One large keyframe on a viewer's link | 269 kbit on 657 kbps: 528 ms |
| A keyframe behind the backlog of the previous one | 235 kbit on 642 kbps, 500 ms later: 550 ms |

Spacing the requests further cannot help in the first two cases.

## Options

| Option | Result |
|---|---|
| A lower limit for keeping a layer | Not built. It would have to fall below the limit for adding one, and each downshift would cost all viewers another keyframe |
| Hold the end of a lower layer until the next layer has arrived, then decide on its real size | Not built. It adds the upper layer's time on the uplink to its time on the viewer's link, and by the time that a keyframe is known to be too slow, the lower layer is late too |
| The cursor selects its layer at each keyframe, from the source's mean size and its own backlog | Chosen. It costs no keyframe. The allocator applies the same test before it adds a layer, or a viewer would request keyframes for ever |
| The publisher leaves out the upper layers of an oversized keyframe | Chosen. Only the publisher knows the size in time. libwebrtc's VP9 encoder limits a keyframe to 300 ms of its rate (`MaxIntraTarget`). The synthetic encoder may not shrink the scenario's sizes, so it omits layers |

The assumed size of a large keyframe is a trade: viewers just above their reference layer's rate now get the layer below.

| Simulation | Runs with a violation | Smooth |
|---|---|---|
| Before, seeds 1 to 4 | 3 of 4, with 1 to 16 each | 98.3 to 100% |
| 1.45 times the mean of 8, seeds 1 to 24 | 3 of 24, with 4 in all | 97.3 to 100% |
| The same with the checker's change below, seeds 31 to 62 and 101 to 124 | 6 of 56, and 2 late downshifts | 97.2 to 100% |
| 1.6 times the mean of 16, seeds 201 to 240 | 4 of 40, and 2 late downshifts | 95.1 to 99.3% |
| 1.5 times, with the two changes below, seeds 401 to 432. Chosen | 1 of 32, no late downshift | 96.7 to 99.7% |

- Three of the four at 1.6 followed a trimmed keyframe: the encoder restored the layer 300 ms later, while viewers were still draining. It now waits 1 s.
- In two late downshifts, layer 1 stayed on links of about 595 kbps. A rate sample that holds a keyframe's compensation without the keyframe is a third low, which the meter took for a change of the encoder's rate. Extending such samples to 2 s fixed that too (3 of 48 runs with a violation, none late), but raised the freezes of RFC 8867's pause case from 12.7 to 15.0% on 30 seeds. Such a sample now only loses the higher weight.

What remains is one freeze of 0.2 s in about one run of twenty. In the traced cases, a keyframe near the limit met a lost packet, or a viewer's estimate was above its link.

## The checker

None of the four violations in seeds 1 to 24 was caused by a server, and no sender could have avoided one.

- In three, the link fell by over 95% while the pictures were in flight. The exclusion starts at the fall and covers only later captures.
- In one, the base layer of a keyframe had 114 kbit. Beside the audio it needs 463 ms on that link of 309 kbps, and there is no lower layer.

Both are now indirect causes: they still count as violations if a forwarder on the path is loaded, and always count against a smooth session. Tests inject each on both sides of its limit.

## Frame rates

The scorer calls every gap of 183 ms a freeze, so it cannot judge 5 pictures per second, and the earlier test had only 15 and 60. `TestLayersFitAtRandomFrameRatesAndKeyframeSizes` reads the pictures themselves, for 16 rates from 5 to 60 and keyframes of 100 to 450 ms. It passed on seeds 2 to 6 as well.
