# deposed-leader-expires-resume

**Found by** the model that fixed [deposed-leader-refuses-imported-link](deposed-leader-refuses-imported-link.md), by reading. The model tester `verify-control` reproduced it.

**How it showed.** The global leader was cut off from all nodes but one gateway. A teacher joined a lesson that its successor had just imported, in a meeting with a running unscheduled lesson, and then resumed at that gateway. The answer was a final `session_ended`, although the teacher was in the stored roster: 11 of 1,850 resumes, in 4 of 37 rounds.

**Cause.** The deposed leader answered the unknown lesson ID with the unscheduled assignment, and confirms that answer only for new sessions. The owner confirmed that its roster lacked the session, but it was the wrong roster.

**Fix.** If such a resume names another lesson, the unscheduled lesson's owner reads that lesson's assignment before it refuses. If there is one, the client is told to reconnect. The same script then had no wrong answer for 1,250 resumes, which got that message 72 times.

**Rejected.** A confirmation by the leader: it rarely knows an unscheduled lesson's ID, so every resume of one would wait for a quorum during a failover.

**Suspected, by reading.** A resume that names no lesson, in its token or its join, gives the owner no assignment to read, so a deposed leader may still misroute it. Both SDKs send `lesson_id`. No run has shown this, so it has no test.

**Cost.** One read of the store for a refused resume that names another lesson than the running unscheduled one. Not measured.

**Tests.** `TestMisroutedResumeExpiresOnlyIfItsLessonHasNoAssignment` and `TestExpiredResumeOfUnscheduledLessonReadsNoAssignment`.
