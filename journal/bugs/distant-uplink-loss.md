# distant-uplink-loss

**Found by** a model tester with scenarios for the simulator.

**How it showed.** At a round trip of 520 ms and 2.5% loss on a publisher's uplink, its viewers were frozen for 70% of the time.

**Cause.** Every retransmission arrived just after the forwarder's timeout of 500 ms, so every loss needed a keyframe, which lost packets too.

**Fix.** The timeout follows the measured time of slow repairs, up to 900 ms. The Go client sends copies on such an uplink, as the forwarder does on a downlink. Counts are violations in 8 unused seeds of the tester's scenarios, in the simulator, before and after. 486 and 0, and frozen for 4.3% of the time.

A paused cursor also resumes at a repair that has missed its timeout.

**Still open.** Copies that start at the first reported loss leave a round trip of packets unprotected. `distant-uplink-loss-without-freezes` is frozen for 3.1 to 9.4% of the time in the 40 seeds from 88100, against a limit of 1%.

It is worse for a publisher that sends no copies: its uplink has no room, or it is a browser, which was not measured. Each repair then takes a round trip, and so misses the deadline of 400 ms. With 2.5 Mbit/s, 560 ms and 3% loss, viewers count as frozen for 53% of the time. That needs forward error correction, or fewer layers under loss.

**Failed attempts.** A second copy only after a loss left 8.6% of that case frozen, against 11.5%. One copy from the start and two after a loss left 0.6%. Both were measured before cursors could resume. Two copies from the start kept 99 of 100 seeds below 1%, but [flooded clean uplinks](copies-on-clean-uplink.md) and were undone.

**Cost.** Up to twice the Go client's uplink rate on a distant lossy link, and up to 400 ms more before a keyframe request.

**Test.** `TestRepairsFollowPacketLoss`, `TestCursorWaitsForRepairsOfDistantSender` and `TestViewerResumesAtRepairAfterTimeout`. The cases `distant-uplink-loss-without-freezes` and `distant-uplink-without-room-for-copies` are expected to fail. The latter's mark was widened to accept violations of check 9 too, and bounds neither them nor the frozen time.

**Later.** The forwarder now [requests fewer layers](../capacity-bound.md#frozen-time-by-cause) from such a publisher.

**State at 3360fe69.** 3% loss on an uplink with a round trip over 500 ms freezes its viewers, most if the publisher sends no copies, as on a narrow uplink. Simulated on 24 seeds from 8840001, `TestRepairsFollowPacketLoss` is frozen for 6% of the time, or 46% without copies.

**Second fix.** Most of the remaining freezes were losses of both a packet and its copy. Without room for copies, the forwarder's limit of layers never applied to a publisher that receives no media. Where loss is reported and the round trip exceeds 400 ms, the Go client now sends a second copy if it has room, and gives up enhancement layers until it has room for one.

Figures are simulated, on 100 paired unused seeds from 760001, against 4cab3940. In runs of 40 s, viewers are frozen for 1.6% of the time instead of 4.9%, and behind an uplink of 2.5 Mbps for 1.8% instead of 61%, with 0 instead of 230 violations of check 9. The first loss still freezes them, because a clean uplink may carry no copies. Browsers gain nothing.

**Cost.** Three times the uplink rate while such loss lasts. At 0.2% of loss on 2 Mbps, viewers get 643 instead of 1,110 kbps, and freeze for 0.9% of the time instead of 7.6%. Both cases of `TestRepairsFollowPacketLoss` have lower regression limits, and the second accepts no violation of check 9.
