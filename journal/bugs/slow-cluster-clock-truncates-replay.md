# slow-cluster-clock-truncates-replay

- **Finder:** the developer who fixed [slow-clock-truncates-replay](slow-clock-truncates-replay.md), by reading.
- **How it shows:** if the clocks of the gateways and of all global controllers but one step back, a replay can omit events from before the step. Only the test has shown it.
- **Cause:** the controllers' reported time limits the time that a block inherits, so `QueuedUnixMs` falls with it.
- **Fix:** a replay takes the least sequence number among the events with a later time, and assumes no order of the times ([history-database](../history-database.md)).
- **Test:** `TestReplayIncludesEventsBeforeSlowClusterClock`.
