# A backup before the import omitted the history

**Found by** the model tester `operator-9`.

**How it showed.** With `history.database_url_file` set and the import still to come, `backup` succeeded without the SQLite file that the gateways used.

**Cause.** It decided by the cluster file whether the history was embedded.

**Fix.** It decides by the store's attachment and the ID of the PostgreSQL database. It includes the file at the default path, or fails if that is not the attached one.

**Cost.** One read of the store beside PostgreSQL.

**Test.** `TestSnapshotHasEmbeddedDatabaseUntilItsImport`.
