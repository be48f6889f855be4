# unreachable-leader-keeps-leading

**Found by** the model tester `review`.

**How it showed.** With the leader's first port blocked, no join succeeded and every gateway was fenced.

**Cause.** Nothing transferred the leadership, and a gateway's complaint about the leader counted only against that gateway.

**Fix.** Nodes report that they reach a follower but not the leader, also before they have registered. The leader resigns if they outnumber its gateways, if it alone has lost the zone controllers, or if its loop is blocked for 5 s.

**Cost.** A new term. In 500 simulated partitions from one role, service returned within 7.5 s.

**Test.** `TestUnreachableLeaderResigns`, `TestStalledLeaderResignsAndItsSuccessorKeepsTheAgeOfAFence`, `TestLeaderThatMostGatewaysDoNotReachResignsAndFencesNone`, `TestServiceReturnsDuringPartitionFromOneRole`.
