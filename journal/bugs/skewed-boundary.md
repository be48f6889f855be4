# skewed-boundary

**Found by** the model tester `clients-7`.

**How it showed.** With a gateway's clock 12 s slow, 5 of 36 students who arrived just after a period's boundary entered the previous lesson or its lobby. A fast clock likewise opened the next lesson early.

**Cause.** An owner decided by its own wall clock whether its lesson is open, so that a cached route needs no leader.

**Fix.** Each message of the leader's assignment stream has its time, in the additive field `leader_unix_ms`. An owner selects the open lesson by that time. It uses its own clock only while that is up to 1 s ahead, because a message is delayed.

**Failed attempt.** The leader marked the open lesson in each assignment. That adds a write per running meeting at each boundary, which `TestAssignmentFollowsEditsAndIsNotWrittenAtBoundary` forbids, and at 200 writes per second most marks would be late.

**Cost.** A few bytes per heartbeat. A leader whose clock is wrong now shifts the boundary for every join and lobby, and not only for the joins that it routes.

**Test.** `TestOwnerWithSlowClockTakesNoNewcomerAfterBoundary`, `TestOwnerWithFastClockTakesNoNewcomerBeforeBoundary`.
