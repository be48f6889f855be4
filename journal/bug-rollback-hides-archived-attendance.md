# rollback-hides-archived-attendance

**Found by** the model tester `operator`, as a part of rollback-loses-events.

**How it showed.** After a rollback to the first version, archived attendance and a webhook backlog of over 2,000 events are invisible until the next upgrade.

**Cause.** The first version reads neither the archive nor the queue.

**Fix.** Open after an attempt; see bug-rollback-loses-events.md. A second examination, by reading both releases, led to no code:

- **A stored marker.** The first version's attendance read takes the meeting's roster, the generation and the meeting's log. The second release reads the same keys with a superset of the fields, so no record fails only the first. Its command line needs no leader. A committee record can break only its leader's failover, after which it still runs and misreads.
- **The data directory.** The first version takes an unreadable one for a lost disk, and copies a peer.
- **Refusing it a copy.** A member can recognize it, because it lacks `PollWitnesses`. That stops a rolling rollback, but not one of all controllers at once. The operator could proceed only by deleting events that today return with the next upgrade.
- **Moving the archive back into the log when it asks for a copy.** This is the one way left to try, for rolling rollbacks. That version enforces etcd's quota, and deletes what exceeds its retention, so it can stop joins or lose events. A gateway of the second release would archive them again.

**Test.** `TestFirstVersionCanReadAttendanceAfterRollbackWindow`, expected to fail.
