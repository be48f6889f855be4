# call-on-lifts-block

**Found by** a model tester of the pages, in Chromium.

**How it showed.** After a blocked student's turn, the student could unmute for the rest of the lesson.

**Cause.** A member has one permission, which `allow_to_speak` replaces.

**Fix.** The page offers no call on a blocked student, and checks the permission again at the click. The teacher unblocks the microphone first.

**Rejected.** Restoring the block after the turn in the roster. The protocol documents that `allow_to_speak` sets the permission, and programs use it to end a `mute`.

**Cost.** If one teacher blocks a student within the round trip of another's call, the later action holds.

**Test.** `web/test/class_controls.test.js`. `TestMuteOutlastsTurnToSpeak` is an expected failure for the protocol.
