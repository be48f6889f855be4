# A deposed leader gave final answers

**Found by:** the model tester `suspects`.

**Symptom:** A leader with a stalled disk acknowledged a DELETE that it never stored. Its "not found" ended sessions and gave the API a 404.

**Cause:** A term ended only when etcd's view of the leadership changed, which a blocked Raft loop never updates. Answers without a write were not guarded.

**Fix:** Before any answer other than an assignment or its refusal, the leader checks its epoch with a linearizable read. A failed write probe also ends the term.

**Cost:** One quorum round trip per list, status, lookup without a result and operator write. Joins have none. Not measured.

**Test:** `TestDeposedLeaderGivesNoFinalAnswer`, `TestLeaderWithStalledDatabaseIsNotReady`.
