# stale-owner-admits-banned-student

**Open. Found by** the model tester `core-7`.

**How it shows.** A lesson's owner is cut off from the global leader, but reaches its shard. Until its replacement 5 to 6 s later, it admits a student whom an acknowledged edit bans, takes the newcomers of an added lesson, and refuses the links of an imported one.

**Cause.** The owner decides on its copy of the assignment, and a join's commit is guarded only by the owner epoch and the roster version.

**Attempt.** The leader now [stores the assignments before it answers](stale-owner-refuses-imported-lesson.md). That helps only an owner that gets the notification.

**Next idea, not tried.** The stored assignment is now current at the answer, so a commit with a join could also compare its version, and the owner could read it from its shard if that fails. Refusals would need the same check.

**Test.** `TestAcknowledgedBanHoldsAtOwnerThatIsCutOffFromLeader` is an expected failure.
