# rollback-hides-archived-attendance

**Found by** the model tester `operator`, as a part of rollback-loses-events.

**How it showed.** After a rollback to the first version, archived attendance and a webhook backlog of over 2,000 events are invisible until the next upgrade.

**Cause.** The first version reads neither the archive nor the queue.

**Fix.** Open after an attempt; see bug-rollback-loses-events.md. No way was found to make only the first version refuse such a store.

**Test.** `TestFirstVersionCanReadAttendanceAfterRollbackWindow`, expected to fail.
