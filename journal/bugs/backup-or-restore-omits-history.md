# `backup` and `restore` succeeded without the history

**Found by** the model tester `restore`.

**How it showed.** `backup` exited with 0 where the SQLite file was not visible. `restore` kept an empty file that a gateway had created, and one that an earlier, refused restore had written.

**Cause.** Both took the file's existence for its identity and age, and `restore` wrote it before its validation.

**Fix.** Package `historybackup` compares the database's ID and cursors with the store's. `restore` decides after every other check: it replaces an unused or older database in one transaction, keeps a newer one, and refuses if each has events that the other lacks. `--skip-history` states the omission.

**Rejected.** On paper: renaming the snapshot over the file. A running gateway would keep writing to the deleted one.

**Cost.** The restore copies rows instead of the file, and needs room for the snapshot in the data directory. Its time was not measured.

**Test.** `TestRestoreKeepsEveryEventOrRefuses`, `TestSnapshotRequiresAttachedDatabase`.
