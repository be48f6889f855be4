# false-suspensions

**Found by** a model tester with scenarios for the simulator.

**How it showed.** Tiles that fit were suspended after a join on a distant link, and on a link whose rate changes every 40 to 120 ms.

**Cause.** The default estimate of 2,500 kbps limited base layers before any measurement. On the varying link, each brief fall suspended tiles, and its rebound passed for a token bucket and set a ceiling for seconds.

**Fix.** The default estimate rises to the requested base layers. After two brief falls, layers follow the mean capacity, and a rebound sets no ceiling. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. Join: 76 and 0. Varying rate: 395 and 20. Three further synthetic traces, 4 seeds each: 3,000 and 466.

**Second fix.** One low estimate had sufficed for a suspension, although no picture was near its deadline. Base layers now outlast any fall for 400 ms, unless the queue overflows or a picture is 270 ms behind. That replaces the mean capacity for keeping them. In 32 unused seeds of `varying-rate`, violations fell from 108 to 0, and in 8 of the tester's trace from 37 to 0. On that trace, thumbnails are frozen for 1.6% of the time instead of 1.2%. A needed suspension comes up to 0.4 s later.

**Still open.** With 40 ms of jitter on a link that is 84% full, 8 seeds have 34 violations, against 369. The jitter is underestimated there, so the estimate is up to 20% too low. In `busy-households.yaml --scale 0.5`, seed 3006, loss beside a download set a ceiling that suspended a tile for 4 s.

In seed 9200087 of `random-links-kills.yaml` on `7be9ebe`, the only tile on a link of 291 kbps with jitter and 2% loss was suspended for 0.6 s. Its own queue of 60 ms was attributed to other traffic. Two random losses, 0.8 s after a burst of eight, then counted as a download's overflow, which halved the estimate. 16 seeds with 66 such links each did not repeat it, and no fix was tried.

**Failed attempts.** Using the mean for pacing and enhancement layers too froze main tiles for 1.6% of the time, and 2.2% with a window of 1 s.

**Cost.** On the tester's trace main tiles are frozen for 1.4% of the time instead of 0.8%, and thumbnails for 1.4% instead of 2.9%. Recorded traces were not run. A large gallery on a narrow link exceeds it further during its first round trip.

**Third fix.** The noise of the estimate used up the 400 ms before any real fall. Time now counts only if a queue stands or the fall is significant. Three sets of 8 seeds had 31 violations each before, and at most 16 after; 6 further seeds had 24 and 4. Those 4 were in the first seconds, mostly before the jitter was measured. Jitter also no longer prolongs a falsely detected download (`TestJitterDoesNotProlongContention`). `TestViolationsOnDifficultLinksAreRare/nearly-full-link` bounds the rate.

**Test.** `TestBaseLayersThatFitAreNotSuspended/distant-gallery` and `TestVaryingPathSuspendsBaseLayersOnlyAfterLastingFall`. The case `nearly-full-link-with-jitter` is expected to fail. `TestViolationsOnDifficultLinksAreRare/varying-rate` fails without the second fix. It allows 8 violations in 8 seeds where about none occur, so it detects only a large regression.

**State at 3360fe69.** With 40 ms of jitter on a link that is 84% full, a viewer can lose a tile that fits for several seconds, soon after joining. Reordering on such a link can do so for 1 s, and loss beside a download for 4 s. Random loss on such a link rarely passes for a download, which suspends even the only tile for about 0.6 s. Simulated on 24 seeds from 8840001, `TestBaseLayersThatFitAreNotSuspended` has 12 of 24 runs.

**Unconfirmed lead.** After about 1 in 14,000 steps to 400 to 1,500 kbps without a download, the estimate was halved for 1.3 s as if for one, which suspended reference tiles. The seed no longer shows it after the larger probes, but no rule addresses it.

**Fourth fix.** Traces of `nearly-full-link-with-jitter` showed three causes in a viewer's first seconds.

| Cause | Fix |
|---|---|
| The capacity bound was computed with the initial jitter of 3 ms, and stayed for seconds after 10 ms were measured | Such a bound is void once the noise is 1.5 times what it assumed |
| The false collapse suspended the measurement of the jitter that had caused it | Only a collapse with a queue does |
| A tile that was never started needed the estimate's lower bound, which is 20% too low there | While no load has set a bound, the uncertainty counts in the tile's favor |

Figures are simulated, on 100 paired unused seeds from 760001, against 4cab3940. Failed runs fell from 45 to 17, and suspended time from 3.7 to 0.5 s per hour. Small excesses under jitter, token buckets and plain steps did not change. Applying the third rule to every link doubled the violations of check 12 under jitter. `TestBaseLayersThatFitAreNotSuspended/nearly-full-link-rate` fails without these fixes.

**The school hour's seed 9520006** has two links of 1,386 kbps. One is a mobile link with `gallery_9`, whose tiles exceed it. 8,000 simulated sessions of that kind, half of them with stalls of 25 ms, had no false suspension, so that case is still untraced. One had a freeze of 2 s: feedback stopped for 0.5 s, the pacer waited, and the backlog drained at the spare 7%.
