# checkpoint-deadlocks-member

**Found by** a model developer, while it timed leader failures on an overloaded machine.

**How it showed.** A store member stopped applying its log at its first checkpoint, for good. Raft continued, so it was elected later. The cluster then had no global leader for 100 s.

**Cause.** Three goroutines of etcd waited for each other. A write holds the key store's read lock, and needs the watchers' lock to end. A watch's progress notification holds the watchers' lock, and needs that read lock. The checkpoint's `KV().Commit` had asked for the write lock in between, which blocks new readers. etcd itself calls it only between two writes. This was found by reading: the log and the files' times place the stop at the checkpoint, and no stack dump exists.

**Wrong guess.** A stalled `fsync`, because other nodes stalled in the same seconds.

**Fix.** The call is gone: the snapshot that follows commits the same buffer without that lock. A leader whose term cannot start because a write times out now resigns at once, instead of after 20 attempts of 5 s. That also covers a database file that really stalls.

**Cost.** If every member's writes take over 5 s, the leadership rotates.

**Test.** `TestViewThatWaitsForWriteBlocksNoProgressNotification`, `TestLeaderWithStalledDatabaseResignsAfterOneTimeout`.
