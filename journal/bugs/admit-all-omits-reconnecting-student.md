# admit-all-omits-reconnecting-student

**Fixed.** Found by the model tester `t4-lessons`.

**How it showed.** The owner gateway was killed, and a teacher sent `admit_all` for a list of 21. It was acknowledged, but 39 to 49% of the listed students kept waiting. If it started a next lesson with `locked`, a third of them got `locked`. Browsers were not measured.

**Cause.** `selectAdmitted` takes only the joins that have a connection, and the teacher can resume before the students.

**First attempt.** A new owner answers `admit_all` with `unavailable`, which clients retry, until every stored wait has reconnected or a heartbeat timeout has passed. The tester's script admits 84 of 84 students, also with `locked`.

That cost up to 2 s, and still omitted a student who was disconnected for longer, or without a takeover.

**Fix.** The stored lobby has departures, and `admit_all` reads only it (explicit-lessons.md). The first attempt is deleted.

**Tests.** `TestAdmitAllIncludesListedStudentWhoReconnectsAfterIt`, `TestAdmitAllOmitsStudentWhoDepartedBeforeItsVersion`.
