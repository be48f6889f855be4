# teacher-unbans-absent-teacher

**Found by** the model tester `tester-lessons`, by reading.

**How it showed.** A teacher can lift the API's ban of another teacher who has not joined the lesson.

**Cause.** The roster does not know a participant's role before the first join.

**Fix.** Open, not attempted.

**Test.** `TestTeacherCannotUnbanTeacherBeforeFirstJoin`, expected to fail.
