# Changes around `history import` were lost

**Found by** the model testers `restore` and `design`.

**How it showed.** The import deleted a recording that had been written to the empty PostgreSQL. Afterwards a recorder kept writing to the SQLite file, and a gateway acknowledged an unpublication there.

**Cause.** Only the ingester and the webhook verified the attachment, and both databases had the attached ID after the import.

**Fix.** Every query and transaction of a node or command passes a guard, which verifies the attachment at most once a second. A recorder cannot read the store, and requires a database that has taken events. The import holds the source's write lock, and marks the file as retired. The store also notes the move, which excludes copies of the file.

**Rejected.** On paper: a new ID for the target, after which no earlier backup would name the database; triggers in the source, which stop no read.

**Cost.** History and recording requests get 503 from the import until the restart, and while the store is unavailable. A recorder does not notice `history attach`, or the import of a copy of its file; its recordings are still listed, because their rows come from the outbox.

**Test.** `TestHistoryContinuesInPostgreSQLAfterImport`.
