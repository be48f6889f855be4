# unavailable-causes-handshake-storm

**Found by** a model developer, and shown again by the model tester `overload`.

**How it showed.** After a restart of all nodes, 1,300 members made 1,100 handshakes per second, and the store on the same processors needed 13 s to start.

**Cause.** A gateway accepts connections before it has a lease. It refused each at once, after the handshakes, and the client opened another within 0.8 s.

**Fix.** Until its first lease, a gateway holds a join for up to 2.5 s, as it does during a failover, and serves it as soon as the lease arrives. A gateway that has lost its lease still refuses at once, because its zone may be cut off.

| 6,000 members, servers on 2 shared vCPUs, one run each | Connections | First resume | Last resume |
|---|---|---|---|
| Before | 14,766 | 5.2 s | 9.7 s |
| After | 10,780 | 4.0 s | 8.1 s |

**What stays.** A client leaves a gateway that has answered `unavailable` for 2 s, so an outage costs it one handshake per 2 s at most. Staying longer after a pass over all gateways was rejected: four gateways of a cut-off zone would then outlast the member timeout. A wait after a refused handshake [gained little](../closure-day.md#the-loss-of-the-zone-decides).

**Cost.** A gateway that starts in a cut-off zone delays each client by 2.5 s.

**Test.** `TestOnlyStartingGatewayHoldsJoinUntilItHasLease`.
