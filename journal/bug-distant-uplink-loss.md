# distant-uplink-loss

**Found by** a model tester with scenarios for the simulator.

**How it showed.** At a round trip of 520 ms and 2.5% loss on a publisher's uplink, its viewers were frozen for 70% of the time.

**Cause.** Every retransmission arrived just after the forwarder's timeout of 500 ms, so every loss needed a keyframe, which lost packets too.

**Fix.** The timeout follows the measured time of slow repairs, up to 900 ms. The Go client sends copies on such an uplink, as the forwarder does on a downlink. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. 486 and 0, and frozen for 4.3% of the time.

**Still open.** That exceeds a smooth viewer's 1%. The first slow repair times out, and so does a lost repair. Browsers send no copies, and were not measured.

**Cost.** Up to twice the Go client's uplink rate on such a link, and up to 400 ms more before a keyframe request.

**Test.** `TestRepairsFollowPacketLoss/distant-uplink-loss` and `TestCursorWaitsForRepairsOfDistantSender`. The case `distant-uplink-loss-without-freezes` is expected to fail.
