# room-change-undoes-move

**Found by** the model tester `sdk`, by reading.

**How it showed.** An unanswered `enterRoom` continued in a replacement session, and could undo a teacher's later move.

**Cause.** Every `change` continued, but only sources and hands have a stop that `roster_version` checks.

**Fix.** It rejects with `session_ended`, as the class's documentation says.

**Cost.** The participant selects the room again.

**Test.** `requests.test.js`.
