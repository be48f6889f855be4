# uncompared-entry-stays-damaged

**Found by** a model developer, while fixing damaged-key-replaces-good-copies.

**How it showed.** A flipped bit can reach all store members if no second database holds the entry: in `backup --data-directory`, in the last writes, or beside an earlier release.

**Cause.** Keys, text values and records of earlier releases have no checksum, so only a comparison with another database finds their damage.

**Fix.** Open after an attempt: the comparison covers every entry that a second database holds.

**Test.** `TestFlippedBitWithoutSecondDatabaseIsDetected`, expected to fail.
