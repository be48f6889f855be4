# drain-ignores-pending-handover

**Found by** the model tester `verify-control`.

**How it showed.** A shard had no quorum, and the global leader stayed. `galemeet drain --node` printed "has no meetings" for the gateway that owned a running lesson of that shard. Stopping it would have left the lesson without an owner until the shard returned.

**Cause.** The leader counted a meeting for its next owner from the decision on, although the write had not committed. The removal of a zone and the stop of an overflow zone used the same count.

**Fix.** A gateway also counts the meetings whose committed assignment still names it.

**Cost.** During a handover, `status --nodes` shows the meeting at both gateways.

**Test.** `TestGatewayKeepsMeetingOfSuspendedShardUntilItsHandoverCommits`.
