# A rollback lost webhook events and hid attendance

**Found by:** the model tester `operator`.

**Symptom:** About 30 of 690 sessions lacked a webhook event after a rollback to the first version.

**Cause:** That version reads only the outbox and the log. Later ones move events into the compressed queue and archive.

**Fix:** An outbox record stays until its events are delivered, while the backlog is at most 2,000 events. For 48 hours after an upgrade from the first version, its default retention, the log keeps 48 hours. Still open, as `rollback-hides-archived-attendance`: after a later rollback that version does not show archived events, and it does not deliver a larger backlog. They return with the next upgrade.

**Test:** `TestOutboxKeepsUndeliveredEventsForFirstVersion`, `TestLogKeepsEventsDuringRollbackWindow`; expected to fail: `TestFirstVersionCanReadAttendanceAfterRollbackWindow`.

**Attempts:** Making only the first version refuse such a store was examined by comparing both releases. They read the format byte, the log and the control records alike, so each marker that was considered would also stop the second release. Never archiving would undo the compression that lets 14 days fit the quota.

**Cost:** One more read and one write of up to about 100 KB per step of the queue. Not measured. A gateway of the second release that takes over queues the retained events again, with the same IDs.
