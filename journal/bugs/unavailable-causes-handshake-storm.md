# unavailable-causes-handshake-storm

**Found by** a model developer, and shown again by the model tester `overload`.

**How it showed.** After a restart of all nodes, 1,300 members made 1,100 handshakes per second, and the store on the same processors needed 13 s to start.

**Cause.** A gateway accepts connections before it has a lease. It refused each at once, after the handshakes, and the client opened another within 0.8 s.

**Fix.** Until its first lease, a gateway holds a join for up to 2.5 s, as it does during a failover, and serves it as soon as the lease arrives. A gateway that has lost its lease still refuses at once, because its zone may be cut off.

| 6,000 members, servers on 2 shared vCPUs, one run each | Connections | First resume | Last resume |
|---|---|---|---|
| Before | 14,766 | 5.2 s | 9.7 s |
| After | 10,780 | 4.0 s | 8.1 s |

**Second cause.** A client could not tell a gateway that is cut off from an outage of the cluster. It left each gateway after 2 s, for as long as the outage lasted.

**Second fix.** The refusal of a join has `same_gateway` if the outage is not the gateway's own. Both clients make one pass over their gateways, because one may still reach the owner, and then stay on a connection with such refusals.

| Who refuses | `same_gateway` if |
|---|---|
| The owner | Its zone is not partitioned |
| A gateway with a lease | The leader has answered that a shard or the restore is not ready. Or the leader is silent and the zone is not partitioned: a leader would fence a gateway that alone had lost it |
| A starting gateway | Every global controller has answered that it does not lead. It then keeps the connection |

**Rejected.** Staying longer without that field: four gateways of a cut-off zone would outlast the member timeout. A wait after a refused handshake [gained little](../closure-day.md#the-loss-of-the-zone-decides).

**What stays.** A gateway without a lease cannot exclude a partition unless all global controllers answer. While only such gateways run, clients must keep looking for another. A newcomer whose join may have been applied reconnects every 10 s, to renew its session ID.

**Cost.** A gateway that starts in a cut-off zone delays each client by 2.5 s. A client that stays does not notice that another gateway has learned a route to its owner. Members do not expire meanwhile.

**Test.** `TestOnlyStartingGatewayHoldsJoinUntilItHasLease`, `TestGatewaysKeepConnectionsOnlyThroughOutageOfWholeCluster`, and the last trace of `join_refusals.txt`, which lists both clients' connections.
