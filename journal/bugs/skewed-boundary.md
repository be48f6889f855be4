# skewed-boundary

**Open. Found by** the model tester `clients-7`.

**How it shows.** With a gateway's clock 12 s slow, 5 of 36 students who arrived just after a period's boundary entered the previous lesson or its lobby.

**Cause.** An owner decides by its own wall clock whether its lesson is open, so that a cached route needs no leader.

**Next idea, not tried.** The leader already rewrites the assignments at each boundary. It could name the open lesson there, and an owner could take newcomers only while that and its clock agree.

**Test.** `TestOwnerWithSlowClockTakesNoNewcomerAfterBoundary` is an expected failure.
