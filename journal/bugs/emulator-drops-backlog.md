# emulator-drops-backlog

**Found by** a model review of the tests that were loosened after a failing run.

**How it showed.** `TestSlowDownshiftsBesideDownloadAreRare` passed only because the link emulator had been changed.

**Cause.** When the rate fell, a `queue_ms` queue dropped the packets beyond its new size. [Linux keeps them](../link-emulator-validation.md#reductions), so a viewer waits up to seconds for the old backlog.

**Fix.** The queue keeps its backlog, and drops new packets until that is within the new size.

**Result.** That test counts 190 slow downshifts against its limit of 74, which is unchanged. It is now an expected failure of [drop-beside-download-late-downshift](drop-beside-download-late-downshift.md), and fails above 220. No other test of the simulator changed its result.

**Test.** `TestShrinkingQueueKeepsItsBacklogAndDropsNewPackets`, which replaces the test of the wrong behaviour.
