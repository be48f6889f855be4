# import-moves-lobby-into-other-class

**Found by** the model tester `verify-lessons`, in Chromium.

**How it showed.** The first period overran, and a student waited for the second one's teacher. The portal deleted the timetable and imported it unchanged 2 s later. The student entered the first period with camera and microphone, and read its chat.

**Cause.** Between both requests only the running period remained, so it was open, and rule 6 moved the lobby there.

**Fix.** `Assignment.awaits_import` marks a removed lesson that an import can restore. Its lobby stays for the minute for which tokens that name it already waited. Another lesson at the same start ends that wait.

**Rejected.** Moving no lobby to a deleted lesson: an import in several requests restores the first period before the second. Waiting after every deletion: that of one lesson is final.

**Cost.** After a deletion of all without that import, the lobby reaches another lesson up to a minute later. The field is additive.

**Test.** `TestRepeatedImportMovesNoLobbyIntoPreviousClass`, `TestLobbyMovesAfterDeletionOfAllWithoutItsImport`.

## import-opens-previous-class

**How it showed.** After that fix, a student who pressed Join between both requests still entered the running period.

**Cause.** The leader and the owners resolved a new join without the deleted lessons.

**Fix.** A restorable tombstone has `deletion_unix_ms`. While one of the last minute would be the open lesson, and another lesson would take the join instead, the leader answers a join that names no lesson with `unavailable`. `Assignment.open_lesson_awaits_import` tells the owners that their lesson is not open, so cached routes lead to the leader.

**Rejected.** Refusing every join after the deletion: the running class's own late students would wait too.

**Cost.** Without that import, or if it moves the open lesson's start, such joins wait for up to a minute, and longer if no leader can clear the flag. Each assignment's write scans its meeting's tombstones between the two lessons around the present. Both fields are additive.

That fix left [the case without another lesson](import-starts-unscheduled-lesson.md).

**Test.** `TestNewcomerDuringImportEntersNoPreviousClass`, `TestNewcomerWaitsOnlyForImportOfOpenLesson`.
