# call-on-lifts-block

**Found by** a model tester of the pages, in Chromium.

**How it showed.** After a blocked student's turn, the student could unmute for the rest of the lesson.

**Cause.** A member has one permission, which `allow_to_speak` replaced.

**Fix.** The roster refuses `allow_to_speak` for a muted participant with `forbidden`. The page offers no call on a blocked student.

**Failed attempt.** The page's check alone left programs, and [a call in transit](concurrent-call-lifts-block.md).

**Rejected.** Restoring the block after the turn: a program that unblocks with `allow_to_speak` would lose that silently at the next `mute_all`, and a call in transit would still let a blocked student speak. A field that names the permission which the caller has seen: it protects only the callers that send it.

**Cost.** A program that ended a `mute` with `allow_to_speak` must send `reset_permission` first. The load scenarios' hosts get that refusal too, which the simulator accepts only if its store has the mute.

**Test.** `TestAllowToSpeakLiftsNoMute`, `web/test/class_controls.test.js`.
