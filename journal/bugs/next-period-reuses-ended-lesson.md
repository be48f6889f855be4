# next-period-reuses-ended-lesson

**Found by** the model testers `access` and `reports`.

**How it showed.** After "End for all" on the meeting page, `create` returned the ended lesson, with its restrictions and join URLs. Moodle called no `create`, and so never listed the next recording.

**Cause.** The leader took an assignment, or the first 15 minutes, for a running lesson.

**Fix.** The leader reads the roster's head before it answers for an on-demand lesson, and applies `lesson.Status.IsOver`. It deletes the schedule of one that is over, and refuses to delete the roster before that, because the head is the only other record of the end. After the first 15 minutes, a lesson that has timed out is not returned either.

**Rejected.** A report by the owner would arrive after the acknowledgement of `end`. Treating the timeout as final would end the links of a class whose teacher has tested a microphone.

**Cost.** One read of the store and one more confirmation of the leadership per batch of lookups. A lookup fails while the lesson's shard is unavailable.

**Test.** `TestOnDemandLessonEndsWithCommitOfItsRoster`.
