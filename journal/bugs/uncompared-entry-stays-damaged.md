# uncompared-entry-stays-damaged

**Found by** a model developer, while fixing damaged-key-replaces-good-copies.

**How it showed.** A flipped bit can reach all store members if no second database holds the entry.

**Cause.** Keys, text values and records of earlier releases have no checksum, so only a comparison finds their damage.

**Fix.** [Committed checkpoints](../store-checkpoints.md) replace the comparison, and close every case below.

**Earlier attempts.** The key and value of each last write, which the others have only in their logs, are now compared with those logs. A flipped low bit of the database's index is found by applying the entries between the last revision and that index again: in an intact copy they write nothing. If there are any, a start builds etcd's key index once more; that time is not measured. Still open after three attempts:

- `backup --data-directory` now compares the database with its own write-ahead log, from the oldest clock report that both hold. That covers the writes since the last start or compaction, one to two minutes. The log has no revisions, so an earlier entry that it does not explain may simply predate it. A start replaces the log and etcd purges it, so for older entries the disk has no second copy, and no fix is possible. On real processes under load, 12 of 12 intact databases passed, and a flipped key failed. Each revision is read once more; that time is not measured. This backup is the last resort after the other disks are lost, so the damage needs more than one bad disk.
- A page ID that selects another valid page passes if it changes only compacted revisions: the result is the intact database of another history. If it omits the last revisions, only the log shows that, and not for the last writes of a single transaction.
- A member of an earlier release answers no comparison. It needs keys and text values as they are, so they can carry no checksum.
- By reading: too low an index passes if no earlier entry of the log would write again, as directly after a Raft snapshot. Some entries are then applied twice; most are guarded transactions. A wrong index also passes if the last write up to it equals that of the last revision.

**Test.** `TestFlippedBitWithoutSecondDatabaseIsDetected`, `TestFlippedBitAnywhereIsDetectedOrChangesNoCopy`, `TestEveryAbsentRevisionChangesHash`, `TestFlippedBitInDatabasePositionReplacesNoCopy`.
