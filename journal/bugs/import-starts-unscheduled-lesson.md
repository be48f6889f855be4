# import-starts-unscheduled-lesson

**Found by** the model tester `verify-lessons`, as a lead, and reproduced in the lesson model.

**How it showed.** A join between the deletion of all schedules and their import started an unscheduled lesson, without the policy's bans and its wait for a teacher. The import did not adopt it, so the class was split.

**Cause.** A join [waited for the import](import-moves-lobby-into-other-class.md#import-opens-previous-class) only if another lesson was left.

**Fix.** It also waits if none is. With joins between the two requests, 5 of 400 model seeds then showed a teacher who left an ended lesson's lobby behind for an unscheduled one. That teacher waits too, and 1,000 seeds passed.

**Rejected.** Waiting only from 15 minutes before a deleted start: an earlier unscheduled lesson stays open after the import, and takes the students who should wait for a teacher.

**Cost.** After the deletion of all of a meeting's schedules without an import, its first unscheduled lesson starts up to a minute later. Deleting each lesson by its ID has no such wait.

**Test.** `TestJoinDuringImportStartsNoUnscheduledLesson`, `TestTeacherRestartsEndedLessonAfterItsImport`.

## Two further seeds

Of the next 1,250, two differed.

- In 12750230, a student in the lobby of an overrunning unscheduled lesson reconnected between the two requests, and entered the next class. Without schedules, the timetable had named no lesson for that reconnection. It now does while the open lesson awaits its import: `TestLobbyOfUnscheduledLessonReconnectsThereDuringImport`.
- In 12750333, a join reached a locked lesson's owner just after the removal of its schedule, and waited in the lobby instead of being refused. It now gets `unavailable` until the import. `TestRepeatedImportsChangeNoLesson` runs that seed.

## Two leads that break no rule

- A closed lesson that admits without rule 7 during an import: not reproduced since `open_lesson_awaits_import` exists. `TestClosedLessonNeedsAdmissionDuringImport` keeps that.
- A sleeping laptop rejoins a scheduled lesson that has timed out and started again. By rule 10 that is the same lesson, and the rejoin passes its policy like any join. A class whose line fails for 30 s returns in just this way, and the server cannot tell the two apart.
