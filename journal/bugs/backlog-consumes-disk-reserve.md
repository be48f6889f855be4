# The outbox's backlog consumed the database's reserve

**Found by** the model tester `operator-10`. Partly fixed.

**How it showed.** The SQLite file's disk filled, and 30,000 sessions followed. `prune` and `history erase` then failed, and used up `history.db.reserve` for good. With 300 sessions, both worked. The outbox lost nothing.

**Cause.** Both commands released the reserve, and then waited for the insertion of the outbox, which needed more than its 32 MiB.

**Fix.** `prune` no longer waits: an event is recorded at its insertion, so the backlog is newer than any horizon. In the tester's script, the first `prune` now succeeds, and 16 MiB of the reserve remain. It had nothing to delete there; a long deletion still competes with the gateways' insertions.

**Second fix.** `history erase` releases half of the reserve for the backlog, and the rest only once that is inserted. So `prune` still has space after a failed erasure.

**Failed attempt.** An erasure without the wait. It took its versions from a barrier in each outbox, recorded itself, and stored its tombstone directly. `TestErasureWorksOnFullDiskBesideLargeBacklog` passed. But `TestErasureCoversExactlyTheEarlierSessionsWhateverTheirClock` failed: the tombstone's time comes from the stored rows, so the erasure succeeded, and a session from a fast gateway in the backlog was inserted afterwards. The command also lists the participant's recordings, which is incomplete without the backlog, so it would still have to fail. The attempt was not kept.

**Second failed attempt.** The same, with the participant's times read from the outboxes. The lists of recordings waited only if an outbox had an event of a recording. Both of those tests passed, and so did one run of the tester's script, in which the gateway's insertions took the reserve down to 4 MiB. It was not kept, because it reported success for an incomplete result:

- With the participant's session in the backlog, it listed no unfinished recording of that lesson and counted 0 records. The present code gives 1 and 3. More code could correct both.
- The participant's name stayed in the outbox. It would stay there, and enter each new backup, for as long as the disk is full, instead of minutes.

**Third fix.** If the wait fails and the SQLite disk has less than 32 MiB free, `history erase` scans the outboxes. If they have no event of the participant or of a recording, it releases another quarter of the reserve, records itself and stores its tombstone directly. That avoids both faults of the second attempt. It still fails with `--delete-recordings`, and while the database has not followed a restore, a gap or a new shard; no test covers those two conditions.

In one run on real processes with 30,000 waiting sessions, it erased an earlier participant in 10 s, `prune` worked afterwards, and the session stayed erased after the backlog's insertion. The build before all three fixes failed both commands. Three runs whose participant was in the outbox failed with that cause.

**Open.** If the outboxes have an event of the participant or of a recording, `history erase` fails until the backlog fits, and each failure halves the reserve. That includes events from the 6 minutes before the disk filled, because their deletion from the outbox needs a write to the database. So the tester's script still fails. A larger reserve only moves the limit.

It can also fail beside an unrelated backlog. In one run of the model tester `verify-late`, with 26,000 waiting sessions, two erasures stored their records and then failed with `database or disk is full`. They took the reserve from 32 to 8 and then 2 MiB. The gateway's insertions probably take the released space first. Both had applied once the disk was freed, and a later session was kept.

**Not tried.** Rewriting the outbox's records in the erasure, with the counts and the lists of recordings taken from them too. That could cover the rest, but is a large change to records that are now immutable.

**Cost.** A backlog that needs more than half of the reserve, and less than all, takes a repetition of `history erase`. Until the backlog is inserted, the audit log lacks an erasure that skipped it.

**Tests.** `TestPruneOnFullDiskInsertsNoBacklog`, `TestFailedErasureOnFullDiskLeavesReserveForPrune`, `TestErasureOnFullDiskSkipsOnlyUnrelatedBacklog`. `TestErasureWorksOnFullDiskBesideLargeBacklog` is an expected failure.
