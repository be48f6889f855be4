# An erasure moved the captions

**Found by** the model tester `history`.

**How it showed.** After the erasure of a lesson's first member, every cue moved by the time between the first two joins.

**Cause.** The origin was the first remaining session.

**Fix.** It is the lesson's first join, which an erasure keeps.

**Cost.** One query.

**Test.** `TestErasureKeepsTimesOfCuesAndNoCopyOfName`.
