# late-bootstrap-fails-storage-check

**Found by** the model tester `operator-7`.

**How it showed.** If `bootstrap` came over 30 s after its start, a recorder logged that a good storage did not work, and suggested `history attach`.

**Cause.** The marker of `recording.directory` needs the database, for which the check waited only 30 s.

**Fix.** It waits until the database is usable.

**Cost.** During an outage of the database, the check of a directory comes only after it.

**Test.** `TestStorageCheckWaitsForTheDatabaseOfANewCluster`.
