# takeover-expires-member

**Found by** the model tester `overload`, with real processes on one machine.

**How it showed.** A class's owner crashed while the three other gateways that its members knew were at `max_connection_count`. All 10 members expired, although the new owner and three more gateways were idle.

**Cause.** A full gateway refused a resume without asking the owner. The owner saw no attempt, and the client learned no other gateway.

**Fix.** A full gateway passes a resume on, sends the acknowledgement, and then closes the connection with `overloaded`. The acknowledgement restarts the member timeout, and names the owner and further gateways. Clients need no change. Afterwards nobody expired.

**Rejected.** Naming gateways in the refusal: a random sample may never include the only free one, and both clients would have to change.

**Cost.** Such a refusal costs a resume, at most once per retry interval of 1.5 s, and the client reports a short connection.

**Test.** `TestMemberOutlastsRefusalsOfAnotherGatewayAndLearnsItsOwnerThere`. `TestOnlyAnAcknowledgedResumeEvictsAConnection` had asserted the refusal before the owner's answer.
