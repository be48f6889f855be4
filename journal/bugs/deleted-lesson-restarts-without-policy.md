# deleted-lesson-restarts-without-policy

**Found by** the model tester `access`.

**How it showed.** A teacher's link restarted a deleted lesson without its bans and its ban on recording.

**Cause.** A lesson existed while its assignment did, which outlives it by up to 10 minutes.

**Fix.** `lesson.Status.IsOver` combines the schedule's state with the phase in the roster's head. The roster applies it to every join, and the leader reads the head before an answer that depends on it. A meeting's last deleted lesson still makes students wait after its end, and a teacher whose link names no lesson starts an unscheduled one.

**Rejected.** Removing the ended lesson from the timetable at once would let students start an unscheduled lesson without a teacher.

**Cost.** A teacher's join to a meeting with a deleted or on-demand lesson costs the leader one read of the store.

**Test.** `TestDeletedLessonNeverRestarts`, and the lesson model, which had let a kept lesson restart. Its seed 382 found that a refused token replaced a waiting join of the same participant in the first version of the fix. Seed 7103015 found that the teacher entered an adopted lesson while the students kept waiting (`TestLobbyOfDeletedLessonFollowsTeacherIntoAdoptedOne`).
