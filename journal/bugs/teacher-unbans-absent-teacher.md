# teacher-unbans-absent-teacher

**Found by** the model tester `tester-lessons`, by reading.

**How it showed.** A teacher could lift the API's ban of another teacher who had not joined the lesson. The same held for a mute.

**Cause.** The roster does not know a participant's role before the first join.

**Fix.** Until the role is known, what a teacher lifts stays in force for a teacher's token. The API lifts it for all.

**Test.** `TestTeacherCannotUnbanTeacherBeforeFirstJoin`, `TestTeacherCannotUnmuteTeacherBeforeFirstJoin`.
