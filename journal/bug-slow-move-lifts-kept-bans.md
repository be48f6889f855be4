# slow-move-lifts-kept-bans

**Open.** Found by the model tester `t4-last`.

**How it showed.** An early `end` kept a ban for period 2. The portal added a start 10 s later than that period's, and deleted the old one 3 s after the new one had passed, about 20 s after the addition. The banned student then joined the moved lesson. docs/lessons.md allows 15 minutes between those calls before a lesson. With a prompt deletion, the ban held.

**Cause.** Since b72ade4, the fix of bug-short-period-inherits-bans.md, `isPeriodSkipped` takes a start for a later period if it passes while the old one is stored. The commit before it keeps the ban.

**Why it is open.** No fix was attempted. Until the deletion, both bugs have the same calls. A fix could suspend the bans and restore them at the deletion, or the API could move a schedule in one call.

**Workaround.** Delete the old start within 10 s, or before the new one passes.

**Test.** `TestSlowMovePastItsNewStartKeepsBan`, expected to fail.
