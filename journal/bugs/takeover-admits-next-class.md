# takeover-admits-next-class

**Found by** the model tester `t4-lessons`.

**How it showed.** After SIGKILL or SIGTERM of the owner gateway, the waiting next class entered the running lesson. The next schedule had been added during that lesson, with a start within 15 minutes of its beginning.

**Cause.** The 10 s in which an added start may be half of a move counted from a time in the owner's memory, so they restarted at each takeover.

**Fix.** For the schedules that an owner finds when it loads the roster, they count from the stored time of the addition.

**Cost.** If a takeover falls between the two calls of a move, a global leader's slow clock shortens the 10 s by its error. A schedule that an earlier release stored without that time keeps the old behaviour.

**Test.** `TestTakeoverDoesNotRestartMoveTimeout`. The tester's case passes on real processes.
