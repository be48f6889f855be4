# A second layer for a shared video

**Problem.** A screen had one layer, which the forwarder queues. If its content keeps moving, a viewer whose link is below its rate falls behind, and skips to a keyframe about every 2 s. The whole class pays for those keyframes.

Chromium 156 against real processes, on 4 cores of a shared AMD EPYC VM. The screen is a canvas with text and 25 moving shapes. One viewer has no limit, and one has 300 kbps at a round trip of 40 ms. Each row is one run of 14 s.

| Mode and encoding | Sent, kbps | Keyframes | Narrow viewer: age p50, max | Its frame rate | Other viewer |
|---|---|---|---|---|---|
| Text, 1080p, one layer | 505 | 8 | 1,608, 2,520 ms | 2.9 | 1080p, 9.2 fps |
| The same with `L1T3` | 489 | 6 | 1,640, 2,744 ms | 4.1 | 1080p, 9.4 fps |
| The same with `L2T1` at 600 kbps | 0 | 0 | No picture | | No picture |
| The same, limited to 200 kbps | 194 | 0 | 168, 232 ms | 10 | 1080p, 10 fps, at 38% of the rate |
| Video, 540p, one layer | 497 | 7 | 1,000, 1,616 ms | 15 | 540p, 30 fps |
| Video, `L2T1` at 600 kbps (chosen) | 601 | 0 | 80, 112 ms | 30, at 270p | 540p, 30 fps |

**Decision.** A track whose `contentHint` is `motion`, the page's **Smooth video**, has two layers where the browser supports `scalabilityMode`. The forwarder needed no change. It costs 20% more egress for such a screen, and limits it to 960×540. `moving_screen.test.js` checks both viewers, and a change of the mode in both directions.

**Text mode stays late.**

- Temporal layers did not help. The allocation never suspends a screen above 80 kbps, so it never reduces its frame rate. That rule was not changed for the run.
- Chromium encoded nothing with spatial layers of 1080p at this rate.
- A limit at the publisher works, but takes 60% of the rate from every other student for the sake of one.

`TestMovingScreenStaysCurrentOnNarrowLink` therefore remains an expected failure. Firefox and Safari also send one layer in both modes.

**Next idea.** The page could select the video mode while the encoder stays at its full rate for several seconds. That blurs text beside an animation, and needs a hysteresis that real lessons must calibrate.
