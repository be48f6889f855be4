# standby-failover-loses-recording

**Found by** the model tester `restore`.

**How it showed.** PostgreSQL failed over to a standby that was 11 s behind. An announced recording disappeared, and an unpublished one was published again, without an alert.

**Cause.** Recordings, their updates and their deletions were written to the database directly, so the replay of the outbox lacked them.

**Fix.** The roster's events create the row and make it due. Updates and deletions are commands in the outbox, which the ingester applies in the order of their versions, however they arrive. Segments name their participants, so the finisher restores those too.

**Cost.** An update or deletion takes a further commit and a barrier, and needs the meeting's shard and an ingester. One that ends with 503 may still apply. Concurrent updates can exceed the metadata's limit together. Segments now contain participant IDs.

**Test.** `TestReplayInAnyOrderRestoresRecordingsAndTheirUpdates`.
