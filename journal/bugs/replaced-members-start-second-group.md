# replaced-members-start-second-group

**Found by** the model tester `verify-control-3`.

**How it showed.** Two of three new members failed, and their addition was canceled. The operator replaced both in the cluster file and repeated `shard add`. Their hosts had returned with the earlier file. In 5 of 5 runs they copied the meetings too, elected their own leader and reported `ready`, so the shard had two Raft groups. No run lost a write, but by the code a gateway keeps the earlier addresses until it receives the topology, and the second group can commit the addition before any recorded member has a copy.

**Cause.** A member copied for any record with which its file had one member in common. The voters of its copy come from its file.

**Fix.** A member copies only if the record has exactly its file's peer addresses. The checks before an addition also refuse a member whose file has another peer, so that no meeting waits for it.

**Cost.** The remaining members need a restart with the edited file.

**Tests.** `TestReplacedMembersCopyNothingForLaterAddition` and `TestAdditionDoesNotBeginWhileMemberHasEarlierClusterFile`.
