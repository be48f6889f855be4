# slow-clock-truncates-replay

- **Finder:** the model tester `t4-store`.
- **How it showed:** after a gateway had queued 1,200 events with a clock 1 h behind, `webhook replay --since` omitted the 400 correctly stamped events before them, and exited with 0.
- **Cause:** the replay's binary search needs a `QueuedUnixMs` that never falls, but a block took it only from the clocks of the worker and the writers.
- **Fix:** a block's time is at least that of the previous block. The global controllers' reported time limits the inherited value. Otherwise one fast clock would date all later blocks ahead, so that replays repeat them all and they never expire.
- **Not covered:** blocks that are already stored, and [slow-cluster-clock-truncates-replay](slow-cluster-clock-truncates-replay.md).
- **Cost:** one more store read per step of the outbox, and one per new record.
- **Test:** `TestReplayIncludesEventsBeforeSlowGatewayClock` replayed 0 of 1,600 events without the fix. `TestFastClockDoesNotAdvanceLaterQueueTimes` checks the limit. The tester's script passes on real processes.
