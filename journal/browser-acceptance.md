# Each expected value, and the browser test that asserts it

Chromium 156 and Firefox ESR 153 against real processes, on 8 reserved cores of a shared 32-vCPU AMD EPYC VM unless stated otherwise. Tests are in `web/test/network`.

| Case | Expected | Test | Measured |
|---|---|---|---|
| 10% loss, up or down, both browsers | Under 2% concealed; under 5% with bursts of 3 | `audio_loss` | 0 to 0.4%; 0.5 to 3.0%, in 5 runs |
| Five mutes of 0.4 s | Buffer under 200 ms | `audio_slots` | 34 ms |
| Several students and a teacher talk | The teacher and the loudest are always heard | `audio_slots` | In 50 of 50 samples, with a teacher 6 dB quieter than the students |
| Two silent microphones | DTX, no cost | `audio_slots` | 4.5 packets/s up, none down |
| Slides on 400 to 800 kbps | Transfer time + 1 s; others unaffected | `screen` | At most + 758 ms in 64 slides. The test also asserts that no keyframe is added |
| Firefox, 9 tiles, 2% loss for 15 s | All keep playing | `firefox_video` | Each tile in each 3 s |
| A Firefox teacher, a viewer on 450 kbps | A picture; three rates | `firefox_video` | 176p; 123, 468 and 1,107 kbps |
| A source whose keyframe is 1 s old | Normal delay | `video_switch` | 56 ms against 40; the bound is 100 ms more, the limit of the audio offset |
| Cameras of 640x360 and 640x480 | 180p and 360p | `video_switch` | Exactly those |
| Another member speaks | 720p within 1 s | `video_switch` | 763, 830, 857 ms; the median of 3 is asserted |
| A planned move | No picture twice | `planned_move` | The capture times of all decoded pictures increase, in two tiles |
| An uplink limit of 300 kbps ends | 720p within 5 s | `uplink` | Chromium: 1.2 to 3.6 s in 96 rounds, in half of which the link drops its queue. **Not met** by [Firefox](uplink-recovery.md#firefox) (25 to 28 s) |
| The network changes | Video within 1.5 s | `address_change` | [At most 1,117 ms in Chromium](address-changes.md) |
| A sleep of 30 s | Rejoins within 5 s | `outage` | 935 ms, with a picture after 1,081 |
| `--media-address ::` | UDP | `wildcard_address` | UDP, from the secondary address |
| `L3T1_KEY` | Every layer decodes | `video_switch` | Yes, from the software encoder |
| A publisher above the rate limit | Follows REMB | `publisher_limit` | 2,196 kbps from Chromium, 2,117 from Firefox. With REMB removed from the forwarder, 7,834 and 5,655, and Chromium's viewer had no picture |

Several of these tests had only printed their time or allowed more than the expected value, and three did not exist. A browser cannot see its provider group, so ICE-TCP's is tested in Go, by `TestProviderGroupOfBridgedClientFollowsItsOwnAddress`. The benchmark's checks and their mutations are in [their own entry](stricter-benchmark.md), with the [cost to the headline figure](stricter-benchmark.md#cost-to-the-headline-figure).

Firefox limits a 360p camera to 2,150 kbps by itself, so the first version of `publisher_limit` passed without REMB. The mutation showed that. `planned_move` fails if the old forwarder sends until the gateway's timeout and the successor ignores positions. It passed when only the positions and the stop at a keyframe were removed, because the old forwarder then still ends within a picture.

## The school hour

`galemeet bench scenarios/school-hour.yaml --browser-count 8 --seed N`, at full scale on a quiet 32-vCPU AMD EPYC VM. These were the first runs of these seeds, and all passed their criteria. The browsers showed 29.5 to 29.8 pictures per second.

| Seed | Browsers' fault freeze, median and longest | Synthetic median | Audio offset, p50 and p95 |
|---|---|---|---|
| 101 | 517, 517 ms | 472 ms | 32, 59 ms |
| 102 | 533, 567 | 483 | 36, 72 |
| 103 | 517, 533 | 493 | 27, 50 |
| 104 | 550, 567 | 515 | 25, 54 |
| 105 | 583, 583 | 533 | 30, 54 |
| 106 | 533, 550 | 505 | 28, 56 |

Failover needed no change. In traces, a browser shows a picture 160 to 270 ms after `adopt`: two negotiations, a check, and the publisher's keyframe. The difference grows when the browsers lack CPU time, which explains the earlier runs and these:

| Machine and run | Pictures per second | Browser and synthetic median |
|---|---|---|
| 16 cores beside other work, scale 0.2, seed 3; invalid | 4 | Never recovered, 534 ms |
| 8 vCPUs, scale 0.1, seed 3; invalid, and it failed check 9 by [the tone's flip](audio-repair.md#the-speaker-of-a-meeting-on-several-forwarders) | 14 | 750, 466 |
| The same, seed 4 | 23 | 583, 526 |
| 8 vCPUs, 4 browsers, 45 s, seeds 3, 5 and 7 | 28, 24, 23 | 633, 505; 583, 471; 717, 505 |
| The same on a second VM, seeds 4, 6 and 8 | 30 | 533, 472; 500, 541; 500, 470 |

## Browsers beside synthetic clients in the school hour

| `school-hour.yaml --browser-count 8`, seeds 101 to 106, real processes on a quiet 32-vCPU AMD EPYC VM | Chromium 156 | Synthetic clients |
|---|---|---|
| Median fault freeze | 517 to 583 ms | 472 to 533 ms |
| Frozen time otherwise | 0 to 0.11% | Under 0.002% |
| Offset between audio and video, p95 | 50 to 72 ms | |
