# rate-limit-test-within-hysteresis

**Found by** a CI run on a loaded machine.

**How it showed.** `web/test/network/rate_limit.test.js` waited 90 s for 360p, and Chromium stayed at 180p.

**Cause.** The test's step of 750 kbps was wrong. That CI run left no trace of the forwarder, so the step was repeated with a build that prints each allocation. The estimate was right: 737 kbps, the IP rate behind `tbf`. Chromium's encoder needs about 30 s to reach its full rate, at which 360p and audio take 650 to 680 kbps, or 88 to 92% of that. An enhancement layer is kept up to 96%, but added only up to 88.5%, and a collapse cuts the layers to 70%. So the viewer stayed at 180p, as documented. The test usually passed because its first step comes while 360p and audio take 430 to 560 kbps.

| Build | Steps of 750 kbps | Without 360p after 15 s | Required and permitted kbps at 180p |
|---|---|---|---|
| `334e8e1` | 12 | 2, which also [oscillated](token-bucket-oscillates.md) | 669 to 672 and 660, in another step |
| After `75cf6f7` | 8 | 1 | 656 to 672 and 653 |

**Fix.** The step is 820 kbps, where 360p is within the 85% of the reference allocation. It still requires exactly 360p, with the same time limits. With the first fix of the oscillation, 8 of 8 steps reached 360p, within 3.5 s.

**Wrong guesses.** A ceiling or backoff that never rises, the keyframe's size and an inflated jitter: the trace showed none of them. Adding layers up to 92% was not tried, because it would halve the hysteresis.

**Cost.** None for users. With three copies of the test on four busy cores, the encoder sent 720p at about 550 kbps, which fits either step, so the test needs an encoder that is not starved.
