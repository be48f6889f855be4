# schedules-lock-out-other-schools

**Found by** the model tester `overflow`.

**How it showed.** One schedule of 5,000 refused 145 of 145 meetings of another school on an idle fleet. One school could also store all 250,000 schedules.

**Cause.** Neither pool had a share per caller.

**Fix.** A schedule stores its token's meeting prefix. A prefix gets half of what the others leave, of the capacity and of the count. Schedules from earlier releases have no prefix and no quota.

**Cost.** One prefix stores at most 125,000 schedules. A school can still reserve half of a fleet and start its overflow zones.

**Test.** `TestRestrictedCallersCannotReserveWholeFleet`, `TestRestrictedCallerCannotFillScheduleLimit`.
