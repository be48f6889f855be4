# token-bucket-freezes

**Found by** a model tester with scenarios for the simulator.

**How it showed.** Behind a token bucket that carries the layers, every keyframe lost packets, in either direction.

**Cause.** The bucket refills between keyframes, so the estimate and the pacer returned to the line rate. A ceiling is set only if the layers exceed the bucket's rate.

**Fix.** After a burst overflows at a much lower rate, the pacer keeps that rate for 1 minute. In 8 unused seeds of the tester's scenarios, smooth sessions rose from 71% to 100% for the downlink, and from 49% to 100% for the Go client's uplink. A browser paces its own uplink.

**Still open.** If a bucket's rate falls to up to 25% below a gallery's base layers, 77 of 337 downshifts are late, against 80 of 344 before. Samples that include tokens overstate the rate.

**Failed attempts.** A floor of 1.3 times the layers' rate still overflowed a bucket of 20 kB.

**Cost.** Keyframes stay slower for up to 1 minute after such a link recovers. Not measured.

**Test.** `TestKeyframesDoNotFreezeNarrowLinks/policed-downlink` and `policed-uplink`. `TestLayersFitDifficultLinksInTime/small-excess-behind-token-bucket` is expected to fail.
