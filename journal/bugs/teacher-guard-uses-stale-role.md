# teacher-guard-uses-stale-role

**Found by** the model testers `lessons` and `record`.

**How it showed.** A teacher banned a colleague who had not joined yet, and could not admit a student who had been a teacher in the previous lesson.

**Cause.** The guard read the role of the last session, if there was one.

**Fix.** A ban or mute stores whether only teachers imposed it, and then does not apply to a teacher's token. A wait updates the stored role, and the end of a lesson clears it.

**Cost.** Not measured.

**Test.** `TestOnlyOperatorRestrictsTeacherBeforeFirstJoin`, `TestTeacherModeratesFormerTeacher`.
