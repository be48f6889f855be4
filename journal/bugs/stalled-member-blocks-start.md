# stalled-member-blocks-start

**Found by** the model tester `t4-backup`.

**How it showed.** One of five store members had a stalled `fsync`, and two others were restarted. Neither started, although four members answered and R11 needs no more.

**Cause.** A member whose Raft loop is blocked keeps reporting a leader. It was the only one that did, so every attempt chose it as the source, and its barrier timed out.

**Fix.** A running member whose export has failed counts as absent while the other members suffice for a start. That equals a lost response, which the start already tolerates: it needs 4 of 5 positions, its own included, and moves the running members to a new term first. A stopped source is never omitted, because it may hold the only copy of a restore.

**Cost.** None. With `strace` delaying `fsync` in one of five global controllers, the two started after 4.6 s; before, they had not after 40 s.

**Test.** `TestMembersStartBesideStalledMember`. `TestStalledMemberDoesNotCountAsAnAnswer` and `TestMemberRetriesSourceAfterFailedExport` check the limits of the fix.
