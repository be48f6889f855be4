# older-database-lists-deleted-recording

**Open. Found by** a model tester of the operator's commands.

**How it shows.** A database is restored from before the outbox's oldest record. A recording that was deleted since is listed as `ready` and gets links, but has no media. One that was unpublished since is published again, and its links play.

**Cause.** Only the database and the outbox have a recording's deletion and publication. The audit log's `history_gap` names the lost period.

**Rejected design.** Marking a recording as deleted when the storage lacks it would delete every recording of a cluster that is briefly configured with another bucket. It was not built.

**Next idea.** Keep a record of each deletion and publication in the storage, and apply those in the search for unlisted recordings.

**Test.** `TestOlderDatabaseListsNoRecordingThatWasDeletedSince`, an expected failure. It covers the deletion only.
