# copies-on-clean-uplink

**Found by** the model tester `t-media`.

**How it showed.** At a round trip of 446 ms without loss, a Go publisher sent 38,900 datagrams in 70 s instead of 15,500. The limit for repairs on a clean link is 1% of the bytes.

**Cause.** A fix of [distant-uplink-loss](distant-uplink-loss.md) sent two copies of each video packet above a round trip of 400 ms, without waiting for a loss. Check 6 missed it, because it counted only downlinks (checker-misses-violations.md).

**Fix.** That change is undone, so copies again need a reported loss. In one run on real processes, the tester's three publishers sent 15,297 to 15,537 datagrams.

**Cost.** At 560 ms and 3% loss, a Go publisher's viewers are again frozen for 3 to 9% of the time, instead of under 1% (simulator). Browsers never had that gain.

**Test.** `TestDistantUplinkWithoutLossCarriesNoCopies`.
