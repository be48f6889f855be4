# slow-move-lifts-kept-bans

**Found by** the model tester `t4-last`.

**How it showed.** An early `end` kept a ban for period 2. The portal added a start 10 s later than that period's, and deleted the old one 3 s after the new one had passed, about 20 s after the addition. The banned student then joined the moved lesson. docs/lessons.md allows 15 minutes between those calls before a lesson. With a prompt deletion, the ban held.

**Cause.** Since b72ade4, the fix of short-period-inherits-bans.md, `isPeriodSkipped` takes a start for a later period if it passes while the old one is stored. The commit before it keeps the ban.

**Fix.** That part of b72ade4 is undone: an added start can be half of a move for 15 minutes, also after it has passed.

**Cost.** Until the deletion, this bug and short-period-inherits-bans.md have the same calls. The rule that keeps people out was chosen, so a period that is added shortly before its start inherits the bans again.

**Test.** `TestSlowMovePastItsNewStartKeepsBan`.
