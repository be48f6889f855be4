# admit-all-omits-reconnecting-student

**Open.** Found by the model tester `t4-lessons`.

**How it showed.** The owner gateway was killed, and a teacher sent `admit_all` for a list of 21. It was acknowledged, but 39 to 49% of the listed students kept waiting. If it started a next lesson with `locked`, a third of them got `locked`. Browsers were not measured.

**Cause.** `selectAdmitted` takes only the joins that have a connection, and the teacher can resume before the students.

**Why it is open.** No fix was attempted. Admitting every stored wait up to `lobby_version` would also admit those who left the lobby before that list, whom the teacher has not seen: a departure from the lobby is not stored. A fix must store it, or let the request name the listed participants.

**Test.** `TestAdmitAllIncludesListedStudentWhoReconnectsAfterIt`, expected to fail. By its trace, seed 840471 of the lesson model fails for the same cause.
