# The stored form of recordings

## Layered VP9

A recorder receives each picture of `L3T1` as three frames. Firefox and FFmpeg's own decoder played such a file at 180p.

| Option | Result |
|---|---|
| Concatenate the frames | libvpx is right. FFmpeg decodes only the first frame, without an error |
| Add a superframe index | FFmpeg returns every layer as a picture: 610 frames for 238 pictures |
| Record only `_KEY` streams | Not tried. Their keyframes still have three shown layers, and the recorder does not choose the mode |
| Transcode when finishing | Not tried. It cannot finish 200 lessons per core within a minute |
| Add the index, and clear `show_frame` below the top layer | Chosen. FFmpeg 5.1 returns 180 of 180 pictures at 720p, with the MD5 that libvpx computes from the sent frames |

Clearing the bit is not enough: a hidden inter frame has the further field `intra_only`. The header grows by one bit and must be padded again, so it is parsed to its end. The length of `tile_info` depends on the frame's width, and that on the reference buffers, so the parser has state. A hidden keyframe also gets the top layer's size as its render size. A picture with one frame, as in simulcast or between the keyframes of `_KEY`, is stored unchanged.

## Finishing

Remuxing 200 lessons of 45 minutes would read and write 83 GB at one bell. Media Source Extensions would need a buffer manager in the page. Instead, an index lists byte ranges of the segments, and a gateway serves each track as one file with cues, patching 8 bytes per cluster. Finishing is one listing, one read per session and one write.

Opus cannot be mixed without decoding, so there are three audio tracks, filled with silence. Segments do not start at keyframes: one every 3 s would cost every viewer of the lesson.

## Consent and fencing

A recorder that obeys a roster flag would keep storing while its WebSocket is down. So a pause ends its session, and the forwarder stops sending. The same mechanism replaces a crashed recorder. The roster admits one recorder, and its join's version names its segments, so the leader's placement needs no stored state and no lease.

The first heartbeat was the empty message. The socket layer takes that for a progress report and does not pass it on, so each recorder was replaced every 3.5 s. The recording still played, and only its list of gaps showed it. The browser test now requires a session of three segments.

## Audio offset

The browser test flashes the camera and raises a tone together, and compares their onsets in the decoded files. Each row is one run on a loaded machine.

| Times of the frames | Median offset | After the forwarder's crash |
|---|---|---|
| Fastest arrival per source, corrected by sender reports | 68 ms | Up to 119 ms |
| The correction also survives a new transport | 74 ms, audio late | 73 ms, and one onset at 296 ms |
| Audio is dated 26.5 ms earlier, and moved by at most 20 ms instead of 30 | 51 ms | Up to 93 ms |

The guess that sender reports are exact was wrong. libwebrtc gives audio no capture time, so its report dates a frame by its sending.

A log of each frame's arrival time and sender time, compared with the page's time of each flash, explained the rest:

| Cause | Evidence | Change |
|---|---|---|
| The test's canvas track was dated early, presumably by the clip bias of libwebrtc's `TimestampAligner` | Sender time 38 ms before the drawing | Generated frames whose timestamps reset the aligner: 4 ms after it |
| The page mixed the fake screen's beeps into the microphone | False onsets every 500 ms | The test shares a screen without audio |
| The recorder carried a source's latency to a new transport through its first picture, which is late | Offsets of -266 and -279 ms after the forwarder's crash | It keeps the latency itself |
| An onset was dated by the start of its Opus frame | 10 ms early on average, by calculation | Windows of 5 ms |

With the first three changes, the medians were 26, 40 and 37 ms, audio early. One onset per run, near the forwarder's crash, was off by 87 to 203 ms.

Three simultaneous runs on four cores still had medians of 54 to 64 ms, and audio up to 287 ms early. The guess was that an `AudioContext` without a device loses time while it waits for a CPU. With generated audio that follows `performance.now()`, the medians under that load were 12, 12 and 23 ms; 4 of 34 onsets were off by 109 to 124 ms.

## Stalls

After `SIGSTOP` for 15 s, a recorder stored that time as a still picture, and marked a gap of 427 ms. A session now ends at its last time before a stall.

## Cost

`BenchmarkRecordings`, with real processes on four cores of a shared 32-vCPU AMD EPYC VM at a load average of 33 to 100. The recorder had one of them, and wrote to a directory.

| Recordings | Seconds | Cores | MB per quarter | Stored kbps | Gaps |
|---|---|---|---|---|---|
| 80, partly under `perf` | 30 | 0.55 | 135, 148, 143, 143 | 1,247 | 0 |
| 200 | 80 | 0.77 | 336, 347, 375, 317 | 1,020 | 2,058 |
| 200 | 80 | 0.75 | 311, 311, 306, 338 | 1,247 | 5 |

On an idle 32-core VM, three runs of 200 recordings for 50 s still had 6, 118 and 9 gaps, at 0.77, 0.73 and 0.79 cores. Which process caused the gaps was not established. At 80 recordings, system calls took 47% of the samples, and WebM encoding 7%. The next step would be `client.Engine` on one batched socket.

## The gaps at 200 recordings

The benchmark now counts published and stored frames. A temporary log had each picture's delay from its publisher.

| Guess | Evidence |
|---|---|
| The publishers' uplinks | Wrong: 120,011 pictures had no stall, discard or reduced layer |
| Keyframes, since nearly every gap ended at one | Wrong. Only a keyframe is marked, so 1 of 60 delays showed |
| Garbage collection | A part: 3 cycles per second of 30 to 80 ms, for 300 MB/s of allocations |
| The recorder falls behind | Right: all 200 sessions were 300 to 900 ms late at once, while timers were hardly late. Files took half of the CPU time |

A frame that was over 500 ms late was dated by its arrival. That made a gap without a missing picture. The backlog then overlapped itself, and its audio was dropped **without a mark**: 6,104 frames in 8 s on a busy machine, beside 2 lost pictures.

| Change | Effect |
|---|---|
| Upload from memory, and use the spool only after a failure or 1 s. Two copies fewer per picture | 0.85 to 0.76 cores, and 685 to 359 reports of a delay, in one run each on the busy machine |
| Trust timestamps for up to 3 s, and close a segment by the media's progress | A stall of up to 2.5 s changes no stored byte (`TestFramesThatAStallHasDelayedKeepTheirTimes`) |
| A longer fixed delay of the segments | Not tried: every crash would lose that much more |

Alternating runs of real processes on an idle 32-core AMD EPYC VM:

| Version | Seconds | Cores | MB | Longest delay, ms | Gaps | Lost audio frames | Lost pictures |
|---|---|---|---|---|---|---|---|
| Before | 20 | 0.78, 0.71, 0.68 | 273 to 328 | 884, 366, 523 | 5, 0, 1 | 1,724, 0, 0 | 0 |
| After | 40 | 0.67, 0.71, 0.68 | 285 to 298 | Under 300 | 0 | 0, 0, 1 | 0 |

[The one frame](#the-lost-audio-frame) had another cause. A recorder that stalls for over 1 s still gets its video suspended by the forwarder, which is a marked gap. S3 as the storage was not measured.

## The lost audio frame

The host had withheld 41 CPU seconds in that run, so the guess was a stall. That was wrong. With a temporary log of each dropped frame, a run of 120 recordings reported no loss and had dropped 88 frames. 85 of them were 2 s into their recordings, before the measured time, which starts 1 s after the last recording does. The first sender reports date audio 26.5 ms earlier, and a frame that overlapped its predecessor by over 20 ms was dropped. So most recordings lost 20 ms of sound, and the benchmark saw that only if its last recording was late.

| Option | Result |
|---|---|
| Date audio 26.5 ms earlier from its first frame | Not built. Reports can also show any other difference of latency |
| Never drop, and catch up in the next pause | Not built. Music or a fast clock would stay late without a bound |
| **Move the preceding frames into the silence before them, and otherwise play up to 60 ms late until the next pause** | Chosen. It also keeps the first frames of a source if they arrive in one burst. A fast clock still costs continuous sound one frame per 20 ms of drift |

## The first layer

With a camera alone, 12 of 12 recordings of Go publishers started at 720p, as did one from Chromium with a screen. Camera and screen of 1,200 kbps each exceed the default estimate of 2,500 kbps. If the keyframe then precedes the first probe, the camera has 360p for 1 s: 2 of 4 runs. `Offer.EstimateKbps` would not help, by reading: the forwarder treats it as a failover and withholds enhancement layers until a sample. With `Admit.is_recorder`, the forwarder assumes 10 Mbps until the first feedback, and 8 of 8 runs start at 720p.

## Recorded runs of BenchmarkRecordings

Three runs of 200 recordings of 1,250 kbps for 40 s took 67 to 71% of one core and 285 to 298 MB, had no gap, and were ready within 2 s. They lost no picture, and 1 of 1.2 million audio frames, [for a cause that is fixed](#the-lost-audio-frame). These are real processes on an idle 32-core AMD EPYC VM, with a directory as storage: `go test ./internal/recorder -run '^$' -bench Recordings`.

## Export of 180 minutes

One run of `ExportMP4` with ffmpeg 5.1 on 3,600 generated segments: two sessions, three audio tracks, a 360p camera of one colour per minute, a screen in the first and the 179th minute, and a late second camera. The MP4 has 10,800.0 s of audio, 324,000 pictures, and all 180 captions at their times. Colour and tone were right at 62 samples within 0.4 s of a change. It took 305 MB and 57 CPU minutes, which were 39 minutes on four cores of a busy machine. Real pictures take longer to encode.
