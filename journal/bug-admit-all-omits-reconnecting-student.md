# admit-all-omits-reconnecting-student

**Partly fixed.** Found by the model tester `t4-lessons`.

**How it showed.** The owner gateway was killed, and a teacher sent `admit_all` for a list of 21. It was acknowledged, but 39 to 49% of the listed students kept waiting. If it started a next lesson with `locked`, a third of them got `locked`. Browsers were not measured.

**Cause.** `selectAdmitted` takes only the joins that have a connection, and the teacher can resume before the students.

**Fix.** A new owner answers `admit_all` with `unavailable`, which clients retry, until every stored wait has reconnected or a heartbeat timeout has passed. The tester's script admits 84 of 84 students, also with `locked`.

**Cost.** `admit_all` waits up to 2 s after a takeover.

**Still open** for a student who is disconnected for longer, or without a takeover. Admitting every stored wait up to `lobby_version` would also admit those who left the lobby before that list, whom the teacher has not seen: a departure from the lobby is not stored. A fix must store it, or let the request name the listed participants.

**Test.** `TestAdmitAllAfterTakeoverAwaitsStoredWaits`. `TestAdmitAllIncludesListedStudentWhoReconnectsAfterIt` is expected to fail. By its trace, seed 840471 of the lesson model failed for the same cause.
