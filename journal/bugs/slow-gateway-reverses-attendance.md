# slow-gateway-reverses-attendance

**Found by** a model tester.

**How it showed.** After a gateway with a slow clock had taken a meeting over, attendance listed a later session before earlier ones, and a private message got no unread badge.

**Cause.** A commit took its time from the owner's clock, without a lower bound. The page compares those times to find unread messages.

**Fix.** While the clock is behind a running lesson's last join or message, each commit's joins, departures and messages get the previous time plus 1 ms. A new owner finds that time in the records, so the format is unchanged. A member whose join time is ahead of the owner's clock also gets its captions now.

**Rejected.** A lower bound for all times of a commit: one fast clock would expire tokens and room timers. A bound that outlasts the lesson: it would misdate the meeting's later lessons. Adding an offset to the slow clock: it would remain after that clock is corrected.

**Cost.** If the previous owner's clock was the wrong one, the lesson's times stay at its last value until the right clock has caught up. No time is further from the truth than one of the two clocks.

**Test.** `TestJoinTimesKeepTheirOrderAfterTakeoverBySlowClock`, `TestChatTimesIncreaseAfterTakeoverBySlowClock`, `TestFastClockAffectsNoLaterLesson`.
