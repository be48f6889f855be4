# With shards, a backup accepted an outdated copy of the history

**Found by** the model tester `operator-9`.

**How it showed.** The backup's cluster file selected an earlier copy of the SQLite file. The command succeeded, and its restore had a `history_gap`.

**Cause.** It compared the file only with the records that the global outbox had deleted. With shards, those include no meeting's.

**Fix.** It compares every outbox that answers.

**Cost.** Two reads per shard and backup, each of up to 3 s for a shard that is down.

**Test.** `TestSnapshotRequiresTheRecordsThatAShardHasDeleted`.
