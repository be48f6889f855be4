# full-database-blocks-deletion

**Found by** a model tester of the operator's commands.

**How it showed.** On a full SQLite disk, `recording delete`, `prune` and `history erase` failed. By default the recordings share that disk, so no command could free it.

**Cause.** SQLite must write its log to delete a row, and a recording's media was deleted only after its row had been marked.

**Fix.** A deletion is final once the outbox has it, so it now deletes the media in `recording.directory` before it waits for the database. A gateway allocates `history.db.reserve` at its start. `prune` and `history erase` release that space, and take as much of it again as fits.

**Failed attempts.** Taking all of it again or nothing lost the reserve at its first use, because the log had grown. A release around the erasure alone passed its unit test, but the command reads the history before that, and failed on a real full disk.

**Cost.** 32 MiB of disk. If the database fails during a deletion, the recording stays listed without media until it returns.

**Test.** `TestErasureAndPruneWorkRepeatedlyOnAFullDisk`, on a real file system. `TestDeletionOfARecordingFreesTheFullDiskOfTheEmbeddedDatabase` used to make every write fail for ever, which no fix could pass; its writes now work once the media is gone.
