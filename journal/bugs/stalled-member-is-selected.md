# Clients kept using a store member with a stalled disk

**Found by:** the model testers `suspects` and, for the watch, `review`.

**Symptom:** Up to 24 s after an election, 5 of 40 roster changes took a second or failed. A watch on such a member delivered no revocations.

**Cause:** A member whose Raft loop is blocked still names itself as the leader, and still answers serializable reads.

**Fix:** A client takes the leader of the highest Raft term that a majority reports. A watch checks its member with a linearizable read.

**Cost:** Two read-index rounds per second and watch. Not measured.

**Test:** `TestClientSelectsLeaderOfHighestTerm`, `TestFollowLeavesMemberWhoseDatabaseIsStalled`.
