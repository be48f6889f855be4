# import-moves-lobby-into-other-class

**Found by** the model tester `verify-lessons`, in Chromium.

**How it showed.** The first period overran, and a student waited for the second one's teacher. The portal deleted the timetable and imported it unchanged 2 s later. The student entered the first period with camera and microphone, and read its chat.

**Cause.** Between both requests only the running period remained, so it was open, and rule 6 moved the lobby there.

**Fix.** `Assignment.awaits_import` marks a removed lesson that an import can restore. Its lobby stays for the minute for which tokens that name it already waited. Another lesson at the same start ends that wait.

**Rejected.** Moving no lobby to a deleted lesson: an import in several requests restores the first period before the second. Waiting after every deletion: that of one lesson is final.

**Cost.** After a deletion of all without that import, the lobby reaches another lesson up to a minute later. The field is additive.

**Test.** `TestRepeatedImportMovesNoLobbyIntoPreviousClass`, `TestLobbyMovesAfterDeletionOfAllWithoutItsImport`.

**Open: import-opens-previous-class.** A student who presses Join between both requests still enters the running period. No fix has been tried. The leader would have to resolve joins with the restorable tombstones for a minute, and give them to each owner's cached routes; it stores no time of a deletion yet. `TestNewcomerDuringImportEntersNoPreviousClass` is the expected failure.
