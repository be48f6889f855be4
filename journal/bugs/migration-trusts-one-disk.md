# The migration from format 2 trusted one disk

**Found by** a model's review of the journal.

**How it showed.** A flipped bit in a key that only the migrating member had was copied to all members.

**Cause.** The members' databases were compared only up to the others' last revisions.

**Fix.** The later revisions are rebuilt from the log, which has checksums. If the member has compacted the last revision of every other one, it fetches their stores, applies the rest of its log to each, and compares the results with its own keys. A store whose log ends with entries that were never committed takes part from its last common entry.

**Still open.** Its log may continue no other store, because the others are further behind than its segments reach. It then migrates its own copy, and logs a warning. Format 2 has no checksum of keys, so a key that is in one database and in no log cannot be verified: the disk is the same whether a bit flipped or a client wrote that key. A refusal would leave the operator with the same single copy. So no fix is possible.

**Cost.** One more copy of the database during that migration, for each stale member in turn.

**Test.** `TestMigrationTakesWritesThatOnlyOneDiskHasFromItsLog`, `TestMigrationDetectsCorruptKeyWithoutRecentSecondCopy`, `TestMigrationDetectsCorruptKeyBesideDivergedLog`. `TestMigrationDetectsCorruptKeyThatNoLogOrOtherStoreHas` is expected to fail.
