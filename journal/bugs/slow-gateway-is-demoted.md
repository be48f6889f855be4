# slow-gateway-is-demoted

- **Found by** a model developer who traced the [school hours above the capacity](overload-freezes.md#school-hours-on-real-processes).
- **Symptom:** with saturated control cores, hundreds of members lost their WebSockets at once, and could not reconnect for 10 to 70 s. Their rosters and subscriptions stopped, so tiles froze. A run had thousands of safety violations.
- **Cause:** a gateway that gets an eighth of a core is 0.2 to 0.8 s late during each garbage collection. The other gateways report a proxy stream that is silent for 0.6 s. A voter counts reports that are up to 2 s apart as one failure, so a few late heartbeats confirmed a failure of 2 s. The leader then demoted the gateway, which closes the connections of all members of its meetings. Their handshakes made the next gateway late. Late answers to probes and commands were counted in the same way.
- **Fix:** after a path has delivered anything, its source sends no report until the voters have forgotten the previous one (`lease.SlowPathFilter`). A probe no longer has a timeout, so a late answer counts. Reports of an unconfirmed mute are not filtered.
- **Wrong guess:** a regression since 4cab3940, by the socket buffers, the earlier re-homing or the shared keyframes. 4cab3940 collapses in the same way on a slow host.
- **Cost:** a path that fails within 3 s of a report from which it had recovered is acted on up to 3 s later. One that delivers something every 2 s is never acted on.
- **Not changed:** a forwarder's reports of a relay, which need a silence of 0.7 s.
- **Tests:** `TestSlowPeerIsNotReportedAsOneLastingFailure`, `TestLateAnswersToProbesAreNoLastingFailure`, `TestLateAnswersToCommandsAreNoLastingFailure`, `TestVoterMeasuresOnlyOneUninterruptedFailureOfAFilteredPath`.

The trace is from a smaller copy of the school hour, on real processes on four shared vCPUs: 11,800 sessions with only a first frame, of which 2,100 fit, and one control core. One seed:

| Build | Demotions | Members disconnected by them | Violations of check 3 |
|---|---|---|---|
| 745102ed, two runs | 3, 4 | 888, 1,564 | 29, 94 |
| With this fix and [the next](reconnection-waits-behind-newcomers.md), two runs | 0, 0 | 0, 0 | 1, 2 |

The collapsed runs on the large machine had no such trace, so it is an inference that they began in this way. In two of them a running forwarder also lost all its transports, which is untraced. No later run had a host that slow.
