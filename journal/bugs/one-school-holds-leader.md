# one-school-holds-leader

**Found by** the model tester `overload`, with real processes on one machine.

**How it showed.** One school listed 20 of its 12,000 running meetings from 400 connections: 120 of 120 new meetings of another school failed, and the leader resigned 4 times in 30 s. With 1.2 million lessons due at once, 12 to 65 of 100 failed.

**Cause.** Each list scanned and sorted all meetings under the leader's mutex, also for callers that had timed out. The scan of the due schedules held it for over a second, and then started again.

**Fix.** Meetings with members are in an ordered index, so a page reads only its own entries. An abandoned call does not run. The scan of due schedules takes 25,000 per tick, and applies its sums when it is complete. The scan for expired ones has the same bound. Lists of schedules by prefix take turns, and their wait ends with the call. Afterwards no join failed, and the leader stayed.

**Rejected.** Sums per start in the index: lessons can have any number of starts, and only one lesson of a meeting may count.

**Cost.** With more than 100,000 due lessons, reservations follow arrivals less often than every second: every 12 s with 1.2 million.

**Test.** `TestPageOfMeetingsReadsOnlyItsOwnEntries`, `TestAbandonedCallDoesNotRunOnLeader`, `TestDueSchedulesAreScannedInBoundedSteps`, `TestExpiryPassesLongLessonsInBoundedSteps`, `TestCallerWaitsBehindOneRequestOfAnotherCallersBacklog`.
