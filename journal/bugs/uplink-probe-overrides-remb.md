# uplink-probe-overrides-remb

**Found by** a model developer, from an intermittent failure of `publisher_limit.test.js`.

**How it showed.** Chromium sent about 2,550 kbps under a REMB limit of 2,400, and in some runs more than the test's 2,640. Its estimate rose to 3,599 kbps every 5 s.

**Cause.** The client probes its uplink while the estimate is below the rate that the camera needs, and a probe's minimum rate overrides REMB. It read that rate back from `maxBitrate`, which the page had raised to 8 Mbps, so it probed for ever.

The test had a fault too. It measured from 4 s after the publisher reached 1,800 kbps. A slow browser had by then not exceeded 3,000 kbps, and so had received no limit.

**Fix.** The required rate of an encoding is at most that of the top layer. Chromium sends 2,213 and 2,228 kbps in two runs. The test measures from 4 s after the first REMB message, which the new counter `rate_limit_requests_total` shows. Its limits are unchanged. The model tester `t4-client` found that this left the first REMB unbounded, so time above 3,000 kbps before it now counts toward those 4 s. The publisher must still have reached 1,800 kbps, a check whose loss `t4-media` noticed.

**Wrong guesses.** Repeating REMB in every feedback changed nothing, and neither did a simpler picture.

**Test.** `publisher_limit.test.js` also requires an estimate within the limit. That fails without the fix.
