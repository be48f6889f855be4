# The migration from format 2 trusted one disk

**Found by** a model's review of the journal.

**How it showed.** A flipped bit in a key that only the migrating member had was copied to all members.

**Cause.** The members' databases were compared only up to the others' last revisions.

**Fix.** Partly: the later revisions are rebuilt from the log, which has checksums. If the member has compacted the last revision of every other one, it still migrates its own copy, and logs a warning. Format 2 has no checksum of keys and no second copy exists then, so nothing can show the corruption.

**Cost.** One more copy of the database during that migration.

**Test.** `TestMigrationTakesWritesThatOnlyOneDiskHasFromItsLog`. `TestMigrationDetectsCorruptKeyWithoutRecentSecondCopy` is expected to fail.
