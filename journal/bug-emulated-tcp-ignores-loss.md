# emulated-tcp-ignores-loss

**Found by** a model, in [the comparison with Linux](link-emulator-validation.md).

**How it shows.** At 0.5% random loss, an emulated download fills a queue of 600 ms, and a real one builds none. Benchmarks overstate the delay beside a download on lossy links.

**Cause.** `tcpFlow` reacts only to drops by the queue. A fix changes the baseline, and the score's fair share assumes that each flow takes its part. None was tried.

**Test.** `TestCubicBuildsNoQueueOnLossyLink` is expected to fail.
