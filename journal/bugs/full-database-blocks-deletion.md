# full-database-blocks-deletion

**Open. Found by** a model tester of the operator's commands.

**How it shows.** On a full SQLite disk, `recording delete`, `prune` and `history erase` fail. By default the recordings share that disk, so no command can free it. The deletion of a recording stays in the outbox, and applies once other files have made space.

**Cause.** SQLite must write its log to delete a row, and a recording's media is deleted only after its row has been marked. The opposite order would leave a listed recording without media.

**Next idea.** No fix was tried. Gateways could hold a reserve file beside the database, as store members do, and recorders stop writing before it is needed.

**Test.** `TestDeletionOfARecordingFreesTheFullDiskOfTheEmbeddedDatabase`, an expected failure. It covers the recording only.
