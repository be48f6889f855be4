# blocked-relay-port-fences-peer

**Found by** a model developer, while fixing relay-fault-fences-wrong-end.

**How it showed.** If only a forwarder's relay port is blocked, its healthy peer is fenced first, and video returns after about 13 s.

**Cause.** One failed relay has two ends, and the probes that tell them apart both succeed if only the relay port is blocked.

**Fix.** The probes leave from the relay socket, and their answers return to it. With real processes, one run each, video returned after 4.8 s instead of 13.9 s, and only the blocked forwarder was fenced.

A cluster with forwarders on fewer than three addresses, or with `lease.outage_duration: 0s`, has no witnesses. Its forwarders probe their zone controllers instead, on other hosts if there are any. With that setting, video returned after 4.9 s instead of 15.2 s, and only the blocked forwarder was fenced, also when it was the upstream end (one run each).

**Cost.** Zone controllers answer one more kind of datagram. By reading, those of earlier releases, or a stateless firewall that drops their answers, get the complaining end fenced first, which is wrong if the other one is blocked.

**Open.** Without witnesses, a relay port that is blocked for other forwarders but not for the zone controllers still gets the peer fenced first. With two forwarders, no third end exists that could tell them apart. With more, the leader could name some to probe; that was not tried. `TestBlockedRelayPortFencesNoPeerWithoutWitnesses` is expected to fail.

**Test.** `TestForwarderWithBlockedRelayPortReportsItsWitnesses`, `TestBlockedRelayPortIsReportedWithoutWitnesses`, and the case "the same with one relay peer" of `TestLeaderActsOnTheNodeThatFailedPathsHaveInCommon`.

**Closed** by [path constraints](../path-constraints.md), which replaced this mechanism and its tests.
