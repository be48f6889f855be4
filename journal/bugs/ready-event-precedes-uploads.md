# ready-event-precedes-uploads

**Found by** the model tester `recording`.

**How it showed.** A recorder reached neither the storage nor the database around the stop. `recording_ready` announced 6 of 33 s, and the recording later grew without an event.

**Cause.** Only a lease in the database delayed the finisher, and only a new state had an event.

**Fix.** Recorders also report their incomplete uploads to the global leader, and the finisher waits for those. A recorder that has crashed or reaches nothing may never return, so its recording is finished with a gap. Each later index has its own event. The event's ID derives from the index, so a repetition after a failover of the database has the same one.

**Cost.** One call to the leader per batch. Recordings are not finished without a leader. A receiver can get several `recording_ready` for one recording.

**Open: no fix is possible.** The first event is still incomplete if such a recorder returns. Take two runs in which a recorder with spooled segments falls silent. It never returns in one, and returns after any chosen time in the other. Until then, the finisher sees the same in both. It must announce the first run's recording at some time, so it announces the second's then too. When the segments arrive, it can only discard a part of the lesson or let the recording grow. It does the latter. Until then, the missing part is a marked gap.

**Test.** `TestRecordingWaitsForARecorderWithoutALease`, `TestEachResultOfARecordingIsAnnouncedOnce`. `TestRecordingDoesNotGrowAfterItsReadyEvent` is an expected failure.
