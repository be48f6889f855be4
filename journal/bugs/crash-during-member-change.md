# crash-during-member-change

**Found by** a model's review of the [journal](../topology-changes.md), which called it outside the tolerance. It was not reproduced on real processes: the window is the milliseconds between the commit and the application of a change.

**How it would show.** All members crash while a group has four voters. One stays absent and one returns with a stale disk. The start then loses a write that only those two had.

**Cause.** A start required three of four voters, which suffices for a quorum of four. Until a change is applied, two of the four can be a quorum of the previous three, or with the removed member of the previous five.

**Fix.** A start without a leader requires all four voters, three of them with a store.

**Cost.** After a crash of all members in the step between a promotion and a removal, the start waits for the replaced member too. If its machine is lost, start an empty one with its name and addresses.

**Test.** "three of four" in `TestStartDecision`.
