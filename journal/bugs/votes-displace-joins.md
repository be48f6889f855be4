# votes-displace-joins

**Found by** the model tester `overload`, by reading. No run on real processes has shown it.

**Cause.** `getPriority` did not list votes, so a student's vote had the priority of a moderation at a saturated store, above joins.

**Fix.** A vote has the priority of its sender's other changes.

**Cost.** A saturated store refuses votes first, and clients repeat them.

**Test.** `TestVoteOfStudentDisplacesNoJoin`.
