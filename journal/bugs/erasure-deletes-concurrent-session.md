# An erasure deleted concurrent sessions, which a failover brought back

**Found by** the model tester `operator-9`.

**How it showed.** Sessions that began while `history erase` ran were deleted. After a failover of PostgreSQL, they returned.

**Cause.** The command deleted every row of the participant, and the refill only those in the scope of the erasure's record.

**Fix.** The command also keeps the rows whose versions follow that scope. A session that begins while it runs is thus either erased or kept for good.

**Failed attempt.** Using the tombstone's time too. That kept rows with a later time and no versions, which `TestErasureLeavesOnlyItsOwnRecord` forbids.

**Cost.** One query per erasure.

**Test.** `TestCompletionOfErasureKeepsWhatItsRefillKeeps`.
