# retention-deletes-unknown-media

**Found by** a model's review of the journal.

**How it showed.** The retention deleted every old recording in the storage that the database lacked: those of another cluster in the same bucket, and those that a restored database had lost, which nobody could play or export until then.

**Cause.** Nothing in the storage said whose a recording was.

**Fix.** The finisher stores a description with the lesson, the roster's changes and the IDs of the database and the store. The search lists an unknown recording with one of those IDs again, as unpublished. It deletes nothing, and logs the number of the others.

**Cost.** One small object per recording. A recording that is listed again loses its metadata and gets a whole further retention. Unknown recordings of b5090c41, and those of a cluster whose store and database were both replaced, must be deleted by hand.

**Test.** `TestRecordingThatTheDatabaseLacksIsListedAgainOnlyByItsCluster`. It replaces two tests that required the deletion.
