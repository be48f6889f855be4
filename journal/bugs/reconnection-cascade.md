# reconnection-cascade

**Open.** Found in the second [full-scale run](../separate-machines.md#full-2-invalid), which was invalid. It was seen once, and not reproduced.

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
