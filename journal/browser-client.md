# The browser client against real Chromium

Chromium 156 with its fake camera, against real processes on loopback. One 32-vCPU AMD EPYC VM shared with other work. Gaps are the longest time without a new frame in the viewer's `<video>`.

## Saving a thumbnail's uplink

The forwarder tells a publisher how many layers are watched. The question was how to make Chromium stop the others and start them again within 2 s.

| Method | Uplink with one layer watched | Back at 720p |
|---|---|---|
| Lower `maxBitrate` only | 900 kbps, falling to 140 over 11 s | 6.7 to 7.1 s (5 rounds) |
| The same with `degradationPreference: maintain-resolution` | 980 kbps | under 0.5 s |
| `scalabilityMode`, `scaleResolutionDownBy` and `maxBitrate` together | 150 kbps | 0.5 to 1 s |

The first guess was that the low limit had reduced Chromium's bandwidth estimate. It had not: the estimate stayed at 3.4 Mbit/s. The quality scaler had shrunk the input, and grows it one step at a time. The second row showed that Chromium pads up to the rate of the layers that are configured, whether or not it encodes them. The third is in use.

## A stall of 850 ms after every new transport

After a failover or a move, the viewer decoded three or four frames, then nothing until the next keyframe, although packets kept arriving. A dump of the descriptors showed the cause. A new peer connection starts with one layer, and Chromium then omits the layer indexes (`L=0`). It adds the upper layers 130 ms later without a keyframe, and with the indexes. The stall starts at exactly that picture; the receiver evidently does not connect references across the two forms. The forwarder now inserts the indexes on ingest (`vp9.AddLayerIndexes`).

Creating a peer connection and an offer with 22 media sections took 200 ms. The client now prepares the next one 2 s after each connection. It has no traffic until it is used.

| Version | Gap in a drain | Gap after SIGKILL |
|---|---|---|
| Neither change (5 drains, 4 kills) | 739 to 860 ms | 1.1 to 1.6 s from the kill until video runs on |
| Both (2 of each) | 120 to 130 ms | 607 and 636 ms |

The two changes were measured only together. From the timestamps, the spare connection accounts for about 200 ms and the indexes for the rest.

## Offer size

An offer with 16 video slots was 32 KB, which is 320 ms on an 800 kbps uplink. The client removes the header extension and feedback lines that the gateway ignores.

## Audio and video

Slots carry changing sources, so the browser cannot pair an audio stream with a video stream. Audio waited 70 ms in its jitter buffer and video 5 ms. The client now sets the video receivers' `jitterBufferTarget` to the audio's delay once a second. The two delays were then 55 and 26 ms; the target includes decoding and rendering time, which that statistic leaves out. The offset was not measured at a loudspeaker and a screen.

## TCP

Clients that cannot use UDP reach a bridge, which gives each ICE-TCP connection its own local UDP socket to the event loop. Writing TCP from the loop would save two system calls per packet for those clients, but needs a queue per viewer and a second send path in the hottest code. It was not built.

## An assembly's roster on the page

`web/tools/measure_pages.js` timed the page with 30 and 3,000 members, at idle priority on the loaded machine. Its first run showed a join of 316 against 602 ms, and the guess was the 3,000-member snapshot. The next showed 326 against 314 ms: the difference was the machine's load. Only the main thread's CPU time was stable enough to compare.

| CPU per roster change with 3,000 members, each run | Before | After |
|---|---|---|
| People panel closed | 6.3, 5.7, 5.8, 5.5 ms | 5.9, 6.7, 5.9 ms |
| People panel open | 17.0, 16.1, 19.2, 15.1 ms | 11.3, 13.5, 11.2 ms |

The panel now skips rows whose member is unchanged, and rows out of view have `content-visibility: auto`; the two were measured only together. Replacing the stage's sort by one pass over the members gained nothing measurable, as the first row shows.
