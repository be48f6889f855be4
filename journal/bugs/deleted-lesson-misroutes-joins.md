# deleted-lesson-misroutes-joins

**Found by** the lesson model, in 2 of 5,000 seeds.

**How it showed.** After the last member of a deleted lesson had left, its lobby moved to a lesson that was open for under a second. After the `end` of a meeting's last deleted lesson, a resume without `lesson_id` got `session_ended` instead of `meeting_ended`.

**Cause.** The owner redirected by a timetable from which the leader was about to remove its lesson. The owner of an unscheduled lesson without schedules took every such resume, although a removed lesson may still have a roster.

**Fix.** The lobby waits for that removal. Every owner takes such a resume only if its roster knows the session, and otherwise the leader searches the meeting's lessons.

Four of the next 5,000 seeds differed too. In 10400242, a teacher started an unscheduled lesson while the students followed another deleted lesson that had members, so a deleted lesson is now kept only while no other has members. In 10402034, a waiting rejoin was refused without the minute for an import. The other two were the model's errors: it sent a teacher who named an ended lesson past the open one, and repeated a lifted restriction at a second adoption.

Two of a further 5,000 seeds differed. In 11500165 (takeover-prolongs-cancelled-lobby), a new owner restarted `lesson.CancellationTimeout`. The head now stores its start in the additive field `cancelled_since_unix_ms`, which costs one commit if somebody waits at the deletion. A new owner whose clock is ahead shortens the wait by that much. `TestTakeoverDoesNotProlongLobbyOfDeletedLesson` runs that seed.

In 11504284 (model-lacks-removal-of-redirected-join), a waiting student moved on by rule 6, the first lesson's teacher removed them, and a deletion moved them back. The product refused them, and the model admitted them. The product is right: by rule 11, only a person's action takes a device back after a removal or an `end`. The model now has that rule for a returning join, and `TestModelAgreesOnRemovalOfRedirectedJoin` runs the seed. The only difference in the next 15,000 seeds of the earlier model, 12719127, was the same after an `end`, and passes with that rule. In 12774166, the model forgot that an adopted lesson had had a restrictive policy once its schedule was deleted, and ended it after 10 s instead of rule 8's 10 minutes.

**Cost.** The resume of an unknown session without `lesson_id` needs the global leader.

**Test.** The fixed seeds of `TestLessonsMatchModelUnderFaults`.
