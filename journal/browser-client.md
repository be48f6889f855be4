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

## Recorded runs

### Sound and picture

```sh
make build web/node_modules && cd web
GALEMEET_TEST_ROUNDS=4 PATH="$PATH:/usr/sbin" unshare --map-root-user --net node --test --test-reporter=spec test/network/FILE.test.js
```

These are real processes and headless browsers on 8 cores of a shared 32-vCPU AMD EPYC VM. `GALEMEET_TEST_RATES_KBPS` selects the links of `screen`, and `GALEMEET_TEST_ROUND_TRIP_MS` that of `audio_loss`.

| FILE | Case | Result |
|---|---|---|
| `audio_loss` | 10% loss, 40 ms round trip, either direction and browser, 60 s, five runs | 0 to 0.4% of the samples concealed. With bursts of mean length 3: 0.5 to 1.4% on the uplink, and 1.5 to 3.0% on the downlink |
| `audio_slots` | Five mutes of 0.4 s | 40 to 56 ms in the jitter buffer |
| | A silent microphone | 4.5 packets/s up, none down |
| `screen` | A 1080p page of text, about 90 kB, on 400 to 800 kbps; 64 slides | Its transfer time plus at most 0.8 s. A viewer without a limit waits 0.7 to 1.7 s, for Chromium's encoder and pacer |
| `video_switch` | A change to a source whose keyframe is 0.9 s old | Pictures are 32 to 56 ms old, against 40 ms before it |
| | A thumbnail's member starts to speak | 720p after 0.75 to 0.86 s |
| `uplink` | Chromium's uplink limit of 300 kbps ends by a higher rate or with a dropped queue; 48 rounds each, three tests at once on a VM of 8 cores | 720p after 1.2 to 3.6 s. Under the limit, one round had a freeze, of 0.4 s |
| `publisher_limit` | A camera is set to 8 Mbit/s | Chromium and Firefox follow the forwarder's limit, and send 2,100 to 2,200 kbps |
| `firefox_video` | The three layers of Firefox | 129, 413 and 1,090 kbps |

After an uplink limit, Firefox needs 25 to 28 s for 720p: it reports no estimate, and the client does not probe for it. At a round trip of 150 ms, 10% loss on the uplink conceals 2 to 6% of the samples. A screen with moving content at 500 kbps arrives several seconds late, and with jumps, on a link below that rate.

### Changes of network

| Change | What happens | Longest video gap in Chromium, ms | In Firefox |
|---|---|---|---|
| A NAT's address | The forwarder follows the next feedback and [reports the change](../docs/protocol.md#changes-of-address). The page replaces its WebSocket | 133, 200 | 94, 115 |
| The computer's own address | The ICE restart finds it | 858, 1,117 | 603, 803 |

The figures are the median and the longest of 8 and 16 changes in `test/network/address_change.test.js`, with 15 pictures per second, on 8 cores of a shared AMD EPYC VM. The NAT adds a round trip of 40 ms. The test allows 1.5 s.

### The pages

```sh
make build web/node_modules && node --experimental-websocket web/tools/measure_pages.js 30 3000
```

A teacher publishes from headless Chromium 156 to `galemeet dev`. The other members are students with a WebSocket and no media. These are real processes on loopback, on 4 cores of a 32-vCPU VM with a load average of about 60, so that load dominates the elapsed times. Each cell is the median and range of three runs, in ms.

| Figure | Method | 30 members | 3,000 members |
|---|---|---|---|
| Join to first picture | Elapsed from a viewer's click on Join until the teacher's tile has a picture; median of 5 | 508 (477 to 632) | 713 (669 to 746) |
| One roster change | CPU time of the teacher's page for script, style and layout; mean of 50 | 4.8 (4.5 to 5.2) | 8.5 (7.9 to 8.7) |
| The same with the people panel open | | 12.2 (11.5 to 17.1) | 17.4 (15.1 to 17.6) |
| Opening the people panel | Elapsed until the next frame | 45 (44 to 48) | 115 (83 to 162) |
| Loading the dashboard | Elapsed until it shows the fleet; median of 5 | 163 (131 to 205) | 210 (123 to 236) |
| One second of the dashboard, with a participant shown | CPU time | 1.4 (1.4 to 1.4) | 1.5 (1.3 to 1.6) |

The join excludes loading the page, which the load tests do not fetch either.

`node web/tools/measure_day.js` takes one page through eight lessons. It held 68 MiB after the first, and 69 MiB after the last.
