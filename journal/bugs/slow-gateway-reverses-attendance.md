# slow-gateway-reverses-attendance

**Open.** Found by a model tester.

**How it shows.** After a gateway with a slow clock has taken a meeting over, attendance lists a later session before earlier ones, and a private message gets no unread badge.

**Cause.** A commit takes its time from the owner's clock, without a lower bound. The page compares those times to find unread messages.

**Next idea.** Store the last commit's time in the head, and never go below it. Track read messages by position.

**Test.** `TestJoinTimesKeepTheirOrderAfterTakeoverBySlowClock` is an expected failure.
