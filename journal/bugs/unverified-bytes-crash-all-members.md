# unverified-bytes-crash-all-members

**Found by** the model tester `t3-ops`.

**How it showed.** One flipped bit in a page header's overflow count, or in etcd's `clusterVersion`, passed verification. All members copied it and panicked, and `backup` reported success for a file that could not be restored.

**Cause.** The verification read through bbolt's cursor, which ignores fields that only a writer uses, and never returns from a cycle of pages. Few of etcd's records were checked, and none in a backup.

**Fix.** `verifyDatabase`, which a start, a Raft snapshot, a backup and a restore all call, first parses every page itself and requires bbolt's exact layout. It then accepts only known buckets, and in etcd's own only known keys with valid values. A stopped member with an invalid page answers no comparison: a cycle overflowed its stack.

**Not detected by it.** Revisions, the log position and peer addresses are still compared with other members, the log and the cluster file. For a page ID that selects another valid page, see page-id-selects-stale-page.md. Nothing checks a compaction revision that stays in range, the restore ID, or the name and client address that a member publishes at each start.

**Cost.** One more pass over the cached pages replaces a search per key. A member that starts beside a leader now also verifies its previous database. Neither time is measured. A backup with a damaged member record is refused, although a restore would replace that record. A later etcd with new records needs them in `isValidMetadata`.

**Test.** `TestFlippedBitAnywhereIsDetectedOrLeavesDatabaseUsable`, which flips every bit with `-all-bits`, and `TestMemberWithCyclicBranchPageCatchesUp`.
