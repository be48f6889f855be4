# One damaged page replaced both good databases

**Found by:** the model tester `operator`.

**Symptom:** With one zeroed page on the member with the highest log, the other two copied its database and deleted their own. All three then crashed at every start.

**Cause:** The gate read only the metadata bucket, and deleted the replaced directory before etcd had opened the copy.

**Fix:** Every copy is verified: file size, page headers, key order, branch keys and each record. Without a leader a member verifies its own database too, and a damaged one counts as a lost disk. bbolt has no checksums, and an overflow page has no header, so records now start with a CRC-32 in a protobuf field that earlier releases ignore. The replaced directory stays in `previous` until the new one serves.

**Test:** `TestDamagedDatabaseWithHighestLogCountsAsLostDisk`, `TestReplacedDataIsKeptUntilItsReplacementServes`, `TestRecordChecksumIsCompatibleWithEarlierReleases`.

**Attempts:** bbolt's `Tx.Check` was rejected after reading it: on a file without a free list it panics in its own goroutine. Damage inside a string of a record that an earlier release wrote, or inside a value that is no record, was not detected until `damaged-key-replaces-good-copies.md`.

**Cost:** 6 bytes per record. A start reads the database once more, or twice without a leader; the time was not measured. See also `restore-needs-three-copies.md`.
