# skipped-period-keeps-bans

**Found by** seed 730753 of `TestLessonsMatchModelUnderFaults`, in an attempt to fix another bug.

**How it showed.** An `end` before the scheduled start kept a ban. Nobody held that lesson, a student waited throughout, and the following period's lesson had the ban.

**Cause.** Only the meeting's deletion or a lesson's end lifted a kept ban, and a waiting join prevents the deletion.

**Fix.** Once that start has passed by 15 minutes and a later period is the nearest, a commit lifts the bans that precede the `end`. A late teacher still finds them.

**Test.** `TestBansOfEarlyEndHoldOnlyForTheirPeriod`. It was not run on real processes.
