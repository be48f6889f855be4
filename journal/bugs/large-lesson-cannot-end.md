# large-lesson-cannot-end

**Found by** the model testers `connectors` and `lessons`.

**How it showed.** With over 4,000 members and long IDs, `end` got 503 for ever, and the next schedule blocked the meeting.

**Cause.** One commit held every record and two copies of every event, over 4 MiB. `mute_all` and `admit_all` had the same mistake.

**Fix.** A draft counts its bytes. An action that exceeds 2.5 MiB stores a continuation in the head with its first commit; any owner finishes it before the next request, and the last commit acknowledges it. A change of lesson needs no mark, because its schedule stays due. An assembly of 3,000 with ordinary IDs still ends in one commit, by arithmetic.

**Rejected.** A limit of 16 MiB: one such entry occupies the store for every other meeting, and may never meet the request timeout.

**Cost.** At first, the rest of an `admit_all` of thousands kept waiting if the owner failed within it. The head now stores that continuation too. Teachers beyond one commit, at least about 900, get `session_ended` at the next lesson and join again.

**Test.** `TestEveryActionOnLargestLessonCommits`, `TestNewOwnerFinishesEndOfLargestLesson`, `TestScheduleReplacesLargestLesson`.
