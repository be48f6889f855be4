# reconnection-cascade

**Fixed on one machine; not run again on separate machines.** Found in the second [full-scale run](../separate-machines.md#full-2-invalid), which was invalid.

**How it showed.** Zone z1 had 12 gateways with about 11,000 clients each. The hosts of three withheld 4 to 5 of their 8 vCPUs for most of the storm.

| Time | Event |
|---|---|
| 153 to 168 s | Two of those gateways are demoted, and their clients connect elsewhere |
| 198 to 207 s | A third gateway, whose machine has little steal time, is demoted. Gateways' tunnels begin to drop packets, up to 17,000 in 6 s |
| 207 to 213 s | 193,000 reconnections, from all gateways of the zone |
| 213 and 218 s | All twelve gateways are fenced, twice each. The three zone controllers ran on machines of gateways |
| 213 to 231 s | The clients go to z2, z3 and z4, where six gateways are demoted |
| 237 s | Reconnections have fallen to under a tenth of their peak |

3,932 sessions were evicted, and 3,267 joins took over 5 s. No acknowledged write was lost.

**Probable cause.** A client that misses heartbeats for 2 s opens another connection, with a TLS handshake and a resume. That costs its new gateway far more than a heartbeat does, so a gateway whose network is nearly full delays its other clients' heartbeats, and they reconnect too. The machines' network was a user-space tunnel that dropped packets while half of their vCPUs were idle. Whether the change to the rule for demotions, just before this run, contributed is not known.

**Next ideas.** A gateway could limit its concurrent handshakes, and send heartbeats first. A client whose media still flows could wait longer, with a random delay, before it replaces its connection. The simulator needs a limit on a gateway's CPU time or packets to test either. Zone controllers should not share a gateway's machine.

## On one machine

The model tester `overload` let two of four gateways run for 20 of every 500 ms, with 9,500 members. 435 and 745 were evicted, and 69 on the four cores of the fix's runs.

**Cause.** A client spent up to 17 s on the handshakes of starved gateways. Its owner had stopped refusing connections by then, and only the owner's own refusals paused the member timeout.

**Fix.** A gateway's load report says whether it refuses connections, and the leader passes that to all gateways. Every owner then pauses the timeout, as for its own refusals. This covers both clients and custom ones. The two periods are separate, so one gateway's lasting overload does not use up the 2 minutes of another's own. Afterwards nobody was evicted in two runs, nor in one with 500 members and three gateways that ran for 10 of every 910 ms.

**Rejected.** Shorter timeouts in the clients. Three handshakes of 2 s and an unanswered join of 4 s at each of two gateways exceed 15 s even without any doubling, and shorter ones close connections that TCP is still repairing.

**Cost.** While any gateway refuses connections, members who have gone without a leave stay for up to 2 minutes more. The reconnections themselves are not fewer: 29,686 connections, against 28,748.

**Test.** `TestMemberOutlastsRefusalsOfAnotherGatewayAndLearnsItsOwnerThere`.
