# move-renews-early-start

**Found by** seed 1779 of `TestLessonsMatchModelUnderFaults`.

**How it showed.** A lesson that had begun early was moved to a later start after its scheduled one. The previous lesson's bans held again, and the absence policy did not.

**Cause.** Both compared the time with the schedule's present start.

**Fix.** A lesson records that it had reached its start before a move. The model had the same mistake, although it states that a move has no effect.

**Test.** `TestMoveAfterScheduledStartRenewsNoRuleOfEarlyStart`.
