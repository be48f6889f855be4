# shard-outage-spreads

**Found by** the model tester `overload`, with real processes on one machine.

**How it showed.** One of two shards lost its quorum. One line of chat in each of its classes made all 80 messages in the healthy shard's classes get `rate_limited`. 5,348 joiners who waited for it made joins to the healthy shard get `overloaded` 22 to 28 times.

**Cause.** A gateway had one count of pending joins and one of meetings with uncommitted chat. Retries for the stopped shard kept both full.

**Fix.** Both are counted per shard. So are the chat's byte budget, which the retries also used, the gateway's concurrent creations of meetings, and the leader's pending writes beyond which it refuses a new meeting. A suspended shard's pending schedules no longer block the imports of the others. A count is returned to the shard from which it was taken, because `shard add` moves meetings. Afterwards no message failed, and no join got `overloaded`.

**Rejected.** Dividing each limit by the number of shards: an assembly is on one shard, and would get 256 joins with 16 shards.

**Cost.** With several shards, a gateway can hold that many times the pending joins. The leader's bulk reassignments still share `maxBacklogWriteCount` until a slow shard is suspended.

**Test.** `TestPendingJoinsOfOneShardDisplaceNoOthers`, `TestCreationsOnStalledShardRefuseNoMeetingOfAnother`, `TestChatThatWaitsForAnotherShardDoesNotLimitMeeting`, `TestPendingWritesOfSlowShardRefuseNoMeetingOfAnother`, `TestImportThatWaitsForSuspendedShardBlocksNoOther`.
