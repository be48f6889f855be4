# import-dismisses-adopted-lesson

**Found by** the model tester `verify-lessons`, with random imports in the lesson model: 4 of 200 seeds. The model tester `core-7` then showed it on real processes, as import-empties-adopted-lobby.

**How it showed.** A schedule had adopted a lesson, which had no members when the portal deleted and imported its timetable. The lobby got `meeting_ended`, and the wait for a teacher after `end` was lost: a waiting student entered an unscheduled lesson, apart from the teacher.

**Cause.** An adopted lesson runs under the meeting's key. Without its schedule it was at once the meeting's unscheduled use again, and the leader forgot its ID.

**Fix.** `awaits_import` covers it for a minute, in which the leader keeps the ID and the owner treats it as a removed scheduled lesson.

**Cost.** Without the import, it becomes unscheduled a minute later.

**Test.** `TestImportKeepsEmptyAdoptedLesson`, `TestEmptyAdoptedLessonIsUnscheduledAgainWithoutItsImport`, and `TestRepeatedImportsChangeNoLesson`, which passed 600 seeds.
