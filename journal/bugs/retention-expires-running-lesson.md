# retention-expires-running-lesson

**Found by** the model tester `tester-operator`.

**How it showed.** With `event_retention` shorter than a lesson, a banned student's row vanished while the lesson ran.

**Cause.** The retention counted from each event, and the promise counts from the meeting's end.

**Fix.** A read keeps every event of a lesson that runs or has an unexpired event. The deletion of an archived day spares those lessons. A lesson that continues after a UTC midnight stores the time of its last event under `events/last/`, which earlier releases ignore. `galemeet prune` still spares nothing, because it must work in a full store.

**Rejected.** One horizon for all, held back by the oldest running lesson: a single open tab would stop every deletion.

**Cost.** The deletion reads each archive record, and two keys per meeting. A read of attendance has one more round trip. Not measured.

**Test.** `TestEventsOfRunningLessonDoNotExpire`, `TestEventsOfLessonExpireWithItsLastEvent`, `TestArchiveKeepsRunningLessonWithoutLaterEvents`.
