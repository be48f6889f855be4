# partition-delays-rooms

**Open.** Found by a model that [partitioned a zone during breakout rooms](../breakout-rooms.md).

**How it showed.** A teacher's `close_rooms` in a partitioned zone takes effect after 4 to 5 s.

**Cause.** The isolated owner cannot commit, and the meeting moves only when its zone is fenced.

**Why no fix was built.** A close is durable before it takes effect. Applying it in the isolated zone would undo it at the failover, and let the main room hear the others meanwhile. An owner in another zone could commit it, but cannot reach the meeting's forwarders to enforce it, so the media would have to move too. Within 1 s, a partition looks like one of under 3.2 s, through which [media is promised to continue](../../docs/guarantees.md#what-each-failure-costs). Both bounds cannot hold. Even the replacement of a cut-off owner alone, with no media to move, [takes 1.6 s](failure-times-exceed-table.md).

**Failed attempt.** A `zone_duration` of 2 s is below the minimum of the lease protocol, and is refused.

**Test.** `TestRoomsCloseWithinOneSecondInPartitionedZone`, expected to fail.
