# emulated-tcp-ignores-loss

**Found by** a model, in [the comparison with Linux](../link-emulator-validation.md).

**How it shows.** At 0.5% random loss, an emulated download fills a queue of 600 ms, and a real one builds none. Benchmarks overstate the delay beside a download on lossy links.

**Cause.** `tcpFlow` reacted only to drops by the queue.

**Fix.** Each flow has its own state of the link's loss model. The score's fair share still assumes that each flow takes its part, which is the stricter reading for downshifts.

**Test.** `TestCubicBuildsNoQueueOnLossyLink` requires the kernel's delay and rate.
