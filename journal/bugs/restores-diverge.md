# Two restores gave one Raft group different databases

**Found by:** the model tester `operator`.

**Symptom:** After the wrong backup was restored on one controller and the right one on another, the list of schedules depended on the leader.

**Cause:** Both restores had the same Raft position, and on a tie each member kept its own database.

**Fix:** Each restore has an ID in the database and its own Raft index. As on one controller, a later restore supersedes one that has not taken effect, whose controller logs that. If the order of the generations and IDs contradicts that of the ages, no member starts, and the log says where to restore again. A restore that repeats a generation of the others is refused like an overtaken one.

**Cost:** None.

**Test:** `TestLaterRestoreOnAnotherMemberSupersedesPendingRestore`, `TestStartDecision`.
