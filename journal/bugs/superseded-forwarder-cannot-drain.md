# superseded-forwarder-cannot-drain

**Found by** a model, by reading.

**How it showed.** On real processes, a second machine registered under the name of a forwarder that had a meeting. After SIGTERM, the first waited for 60 s and then stopped under its meeting. With another name, the drain took 0.1 s.

**Cause.** The leader took every superseded incarnation for an ended process, from which no planned move is possible.

**Fix.** It does so only while that incarnation is also suspected. The same drain takes 0.1 s. Gateways did not have the bug.

**Cost.** None.

**Second case.** The model tester `t4-lease` showed the 60 s while the zone's controllers are down, which makes every node unavailable. Unavailability now counts as no suspicion if the process asked for its drain after it was superseded, and its zone has no available forwarder.

**Tests.** `TestSupersededForwarderIsDrainedUnlessItIsSuspected` and `TestSupersededForwarderIsDrainedInZoneWithoutControllers`.
