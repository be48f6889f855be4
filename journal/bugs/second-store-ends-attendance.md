# A second store ended the first one's sessions

**Found by** a model's review of the journal.

**How it showed.** A store with a new outbox took any database for its own, and ended every open session in it as `unknown`.

**Cause.** That is right after the loss of a store, and the database could not tell a successor from a second cluster.

**Fix.** The ingester writes a heartbeat each second. A store attaches a database with another's history only if that heartbeat has stopped and its own generation is higher. `restore` and `bootstrap` check the heartbeat of PostgreSQL too.

**Rejected.** On paper: comparing the clusters' secrets or addresses. A rehearsal copies the first, and a real restore may change both.

**Cost.** One small transaction per second, and up to 3 s in those commands. A [stopped cluster](bootstrap-takes-stopped-database.md) needed a further fix.

**Test.** `TestSecondStoreCannotUseDatabaseOfRunningOne`, `TestNewOutboxEndsOpenSessionsOfPreviousOne`.
