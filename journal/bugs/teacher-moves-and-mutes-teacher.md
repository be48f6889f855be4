# teacher-moves-and-mutes-teacher

**Found by** the model tester `record-5`.

**How it showed.** A teacher's `open_rooms` moved another teacher, whom `close_rooms` then muted.

**Cause.** Only `participant_id` was checked for a teacher.

**Fix.** `open_rooms` that lists another teacher is `forbidden`. Closing a room still returns a teacher who has entered it, with the microphone off, because the class would otherwise hear the group's conversation.

**Cost.** None.

**Test.** `TestOpenRoomsMovesNoOtherTeacher`.
