# token-bucket-freezes

**Found by** a model tester with scenarios for the simulator.

**How it showed.** Behind a token bucket that carries the layers, every keyframe lost packets, in either direction.

**Cause.** The bucket refills between keyframes, so the estimate and the pacer returned to the line rate. A ceiling is set only if the layers exceed the bucket's rate.

**Fix.** After a burst overflows at a much lower rate, the pacer keeps that rate for 1 minute. In 8 unused seeds of the tester's scenarios, smooth sessions rose from 71% to 100% for the downlink, and from 49% to 100% for the Go client's uplink. A browser paces its own uplink.

**Second cause.** If the rate fell slightly below the base layers, samples that include tokens overstated it. The backlog then overflowed the short queue again, and saved tokens brought tiles back.

**Second fix.** The delivery rate of layers-exceed-link.md. While a short queue overflows, base layers use 88.5% and are paced without gain. No tile is added on a rebound within 1 s, and repeated falls to one rate are no varying link. In 32 unused seeds, late downshifts fell from 141 to 2 of 576.

**Still open.** About 1 in 250, mostly at an excess below 10%, whose first delays jitter hides for up to 1.7 s.

**Cost of the second fix.** More real rises of a full link pass for a bucket, and need a trial. After 150 to 300 kbps at a round trip of 300 ms, upshifts within 2 s fell from 63% to 58%.

**Failed attempts.** A floor of 1.3 times the layers' rate still overflowed a bucket of 20 kB.

**Cost.** Keyframes stay slower for up to 1 minute after such a link recovers. Not measured.

**Later traces.** At an excess of up to 3%, one keyframe's short delay starts the check's clock, and no packet is delayed again for seconds. Lower limits for adding a tile after a rebound gave 3 late of 540, against 1, and were not kept.

In seed 9200002 of `random-links-kills.yaml`, a bucket of 398 kbps had a ceiling and also passed for a varying path. `GetLimits` then adds base layers up to the mean capacity, which includes tokens and ignores the ceiling. Four thumbnails returned repeatedly for 3 s, and the main tile froze for 0.6 s. Seed 9300024 on `1744f93` has the same cause, with a freeze of 0.3 s. Skipping that raise under a ceiling passed this seed, but no other seed was run with it, so it was not kept. Its expected failure, which set both states directly, was deleted with the ceiling in 6215bb73.

**Test.** `TestKeyframesDoNotFreezeNarrowLinks/policed-downlink` and `policed-uplink`. `TestLayersFitDifficultLinksInTime/small-excess-behind-token-bucket` is expected to fail. `TestViolationsOnDifficultLinksAreRare/bucket-excess` fails without the second fix. It allows 6 violations in 8 seeds where about none occur, so it detects only a large regression.

**State at 3360fe69.** When a token bucket's rate falls slightly below the layers, a downshift can be late, and an excess of up to 3% can go unnoticed. Simulated on 24 seeds from 8840001, `TestLayersFitDifficultLinksInTime` has 1 of 432 downshifts.
