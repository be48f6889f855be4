# uncompared-entry-stays-damaged

**Found by** a model developer, while fixing damaged-key-replaces-good-copies.

**How it showed.** A flipped bit can reach all store members if no second database holds the entry.

**Cause.** Keys, text values and records of earlier releases have no checksum, so only a comparison finds their damage.

**Fix.** Partly fixed. The key and value of each last write, which the others have only in their logs, are now compared with those logs. Still open after two attempts:

- `backup --data-directory` has one copy by definition. It is the last resort after the other disks are lost, so this needs more than one bad disk.
- A member of an earlier release answers no comparison. It needs keys and text values as they are, so they can carry no checksum.
- By reading: a flipped low bit of the database's index names another entry of its own log, so some entries are skipped or applied twice. Most are guarded transactions.

**Test.** `TestFlippedBitOfLastWritesIsFoundInOtherLogs`; expected to fail: `TestFlippedBitWithoutSecondDatabaseIsDetected`.
