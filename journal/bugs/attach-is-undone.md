# A running gateway undid the return to SQLite

**Found by** the model tester `verify-history`. It was a regression of [import-loses-changes](import-loses-changes.md), and never released.

**How it showed.** After an import, `history attach` with the earlier cluster file succeeded. Once the gateways were restarted with that file, every history request got 503.

**Cause.** Both databases had the attached ID. A gateway that still used PostgreSQL therefore noted the move again, which excludes every SQLite file.

**Fix.** The command gives the SQLite file a new ID, so PostgreSQL counts as another database.

**Cost.** `restore` of a backup from before the return refuses the file as another database. It needs `--skip-history`, and then `history attach`.

**Test.** `TestReturnToEmbeddedDatabaseExcludesImportedOne`.
