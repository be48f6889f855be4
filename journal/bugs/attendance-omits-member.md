# attendance-omits-member

**Found by** the model testers `connectors` and `lessons`.

**How it showed.** A student whose two sessions joined in one commit had only a `replaced` row.

**Cause.** Attendance identified a session by the millisecond of its join.

**Fix.** A member of the roster that was read has left only if an event has a later store revision than that roster.

**Test.** `TestAttendanceHasBothSessionsOfOneCommit`.
