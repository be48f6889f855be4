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

**Open.** `history erase` fails until the backlog fits, and each failure halves the reserve. A larger reserve only moves the limit.

**Not tried.** Skipping the wait only if the outboxes have no event of the participant or of a recording. That avoids both faults and is worth trying, but covers neither the script nor the test, whose participant is in the backlog. Those need the erasure to rewrite the outbox's records too.

**Cost.** A backlog that needs more than half of the reserve, and less than all, takes a repetition of `history erase`.

**Tests.** `TestPruneOnFullDiskInsertsNoBacklog`, `TestFailedErasureOnFullDiskLeavesReserveForPrune`. `TestErasureWorksOnFullDiskBesideLargeBacklog` is an expected failure.
