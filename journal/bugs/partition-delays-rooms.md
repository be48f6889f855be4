# partition-delays-rooms

**Open.** Found by a model that [partitioned a zone during breakout rooms](../breakout-rooms.md).

**How it showed.** A teacher's `close_rooms` in a partitioned zone takes effect after 4 to 5 s.

**Cause.** The isolated owner cannot commit, and the meeting moves only when its zone is fenced.

**Why no fix was built.** A close is durable before it takes effect. Applying it in the isolated zone would undo it at the failover, and let the main room hear the others meanwhile. An owner in another zone could commit it, but cannot reach the meeting's forwarders to enforce it, so the media would have to move too. Within 1 s, a partition looks like one of under 3.2 s, through which [media is promised to continue](../../docs/guarantees.md#what-each-failure-costs). Both bounds cannot hold. Even the replacement of a cut-off owner alone, with no media to move, [takes 1.6 s](failure-times-exceed-table.md).

**Failed attempt.** A `zone_duration` of 2 s is below the minimum of the lease protocol, and is refused.

**Second failed attempt.** A prototype moved the whole meeting for a moderation that waited in a zone marked as partitioned. The owner sent all its clients to another zone, and the leader left the silent nodes at their first resume. In the test's cluster of real processes, without media, the close then took 0.5 to 0.7 s in four runs and 2.3 to 2.4 s in two, on four busy cores. It was not kept:

- It still misses 1 s in a third of the runs. Why those were slower is untraced.
- It moves a meeting whose members still receive their media. Those who reach only that zone stay behind in their rooms, while the teacher has an acknowledgement. Six tests of that rule fail, such as `TestMinorityOfSilenceReportsMovesNoMeeting`.
- Any partition of about 1 s would move the media of each class whose teacher acts in it.

**Test.** `TestRoomsCloseWithinOneSecondInPartitionedZone`, expected to fail.
