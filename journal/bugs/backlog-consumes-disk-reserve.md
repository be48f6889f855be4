# The outbox's backlog consumed the database's reserve

**Found by** the model tester `operator-10`. Partly fixed.

**How it showed.** The SQLite file's disk filled, and 30,000 sessions followed. `prune` and `history erase` then failed, and used up `history.db.reserve` for good. With 300 sessions, both worked. The outbox lost nothing.

**Cause.** Both commands released the reserve, and then waited for the insertion of the outbox, which needed more than its 32 MiB.

**Fix.** `prune` no longer waits: an event is recorded at its insertion, so the backlog is newer than any horizon. In the tester's script, the first `prune` now succeeds, and 16 MiB of the reserve remain. It had nothing to delete there; a long deletion still competes with the gateways' insertions.

**Open.** `history erase` still fails and uses up the reserve, after which `prune` fails too. It cannot skip the wait: it reads its scope and the participant's recordings from the database, and only the insertion of its own record applies it, which follows the backlog. A larger reserve only moves the limit.

**Cost.** None.

**Test.** `TestPruneOnFullDiskInsertsNoBacklog`. `TestErasureWorksOnFullDiskBesideLargeBacklog` is an expected failure.
