# failover-plays-unpublished-recording

**Found by** the model tester `operator-7`.

**How it showed.** PostgreSQL failed over to a standby that was 1 s behind. An unpublished recording's link played, and a deleted recording was listed, for 45 s.

**Cause.** Reads of recordings had no barrier, and an idle shard's ingester notices an older database only at its next pass.

**Fix.** Each read also fetches the server's ID. The first read of a meeting from a server is repeated after a barrier. A command is acknowledged only once the database has it, so later reads from that server need none.

**Rejected design.** A barrier for every read would write to the store for each request of a player. It was not built.

**Cost.** One more query per read on PostgreSQL. After a start of the gateway or the database, the first read needs the meeting's shard, and the first list of all meetings every shard.

**Test.** `TestRecordingReadsAfterAFailoverHaveTheAcknowledgedCommands`.
