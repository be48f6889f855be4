# slow-cluster-clock-truncates-replay (open)

- **Finder:** the developer who fixed [slow-clock-truncates-replay](bug-slow-clock-truncates-replay.md), by reading.
- **How it shows:** if the clocks of the gateways and of all global controllers but one step back, a replay can omit events from before the step. Only the test has shown it.
- **Cause:** the controllers' reported time limits the time that a block inherits, so `QueuedUnixMs` falls with it.
- **Rejected by reasoning, not tried:** without the limit, all later blocks inherit the time of a fast clock. A scan of every record instead of the search reads the whole queue. A fix needs a second, monotonic time in each block.
- **Workaround:** pass a `--since` that is earlier by the step.
- **Test:** `TestReplayIncludesEventsBeforeSlowClusterClock` is expected to fail.
