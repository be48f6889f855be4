# damaged-metadata

**Found by** the model tester `t-ops`.

**How it showed.** A stale member returned with one flipped bit in its database's term or index. It counted as the highest log and replaced a good copy, so 20 of 20 acknowledged schedules were lost.

**Cause.** A member took its position from the database, which has no checksum, without checking it against the log, which has one.

**Fix.** A member whose log lacks that position reports the end of its log, and exports no copy. If it still has the highest log, it counts as damaged.

**Wrong guess.** Calling every such database a lost disk. etcd applies committed entries before its own log has them, so an intact follower can stop in that state.

**Test.** `TestFlippedBitInDatabasePositionReplacesNoCopy`, `TestDatabaseAheadOfItsLogIsNoLostDisk`.
