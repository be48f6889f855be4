# older-database-lists-deleted-recording

**Found by** a model tester of the operator's commands.

**How it showed.** A database was restored from before the outbox's oldest record. A recording that had been deleted since was listed as `ready`, without media. One that had been unpublished since played again.

**Cause.** Only the database and the outbox had a recording's deletion and publication.

**Fix.** The storage has access logs. The finisher adds each deletion to that of its day, and the API each publication to that of its lesson, before it answers. The search of the storage, which now starts with each term of the finisher, first repeats both. A playback repeats its lesson's publications itself, so that no link plays before the search. A publication keeps its version, so later commands keep their effect. A log is deleted a week after the retention.

**Rejected designs.** Marking a recording as deleted when the storage lacks it would delete every recording of a cluster that is briefly configured with another bucket. The first fix kept publications by day too, and left the link working until the search.

**Cost.** One empty object per deletion, and one small one per publication. Each playback request lists one more prefix. While the storage is down, a change of `published` applies but answers 503. Until the search, the list can still show the earlier state, and a deleted recording without media.

**Test.** `TestOlderDatabaseGetsTheLaterDeletionsAndPublications`, `TestRestoredDatabasePlaysNoUnpublishedRecording`, `TestAccessLogOutlastsTheRetentionAndIsThenDeleted`.
