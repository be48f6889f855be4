# two-unreachable-forwarders

**Found by** the model tester `record`.

**How it showed.** With two forwarders cut off from the gateways, or one gateway from two forwarders, nothing moved for 75 s.

**Cause.** The leader discarded all complaints of a node with several suspects.

**Fix.** All gateways probe a suspect and one other forwarder. The leader acts on the node that the failed paths have in common, if another can replace it. A gateway loses its meetings but keeps its lease.

**Failed attempts.** The simulation of two faults found three errors in the first version. One forwarder with a lease from witnesses kept an isolated leader from resigning. Gateways without the leader counted as having probed. An unreachable forwarder made every gateway unfit as a replacement. That of one fault found an older one: a fenced forwarder could get meetings in the 100 ms before its quarantine applied to its new incarnation (`TestQuarantineCoversAnIncarnationFromItsRegistration`).

**Cost.** Joins succeeded after 6.7 s and 3.2 s, in one run each. A single failed path between two forwarders has no third opinion, so the wrong end may be fenced first.

**Test.** `TestLeaderActsOnTheNodeThatFailedPathsHaveInCommon`, `TestServiceReturnsDuringTwoPartitionsFromRoles`, `TestIsolatedGatewayAndUnreachableForwarderFenceNoThirdNode`.
