# blocked-relay-port-fences-peer

**Found by** a model developer, while fixing relay-fault-fences-wrong-end.

**How it showed.** If only a forwarder's relay port is blocked, its healthy peer is fenced first, and video returns after about 13 s.

**Cause.** One failed relay has two ends, and the probes that tell them apart both succeed if only the relay port is blocked.

**Fix.** The probes leave from the relay socket, and their answers return to it. With real processes, one run each, video returned after 4.8 s instead of 13.9 s, and only the blocked forwarder was fenced.

**Cost.** None: the number of probes is the same.

**Open.** A cluster with forwarders on fewer than three addresses, or with `lease.outage_duration: 0s`, has no witness to probe. With two forwarders, no third end exists that could tell them apart. `TestBlockedRelayPortFencesNoPeerWithoutWitnesses` is expected to fail.

**Test.** `TestForwarderWithBlockedRelayPortReportsItsWitnesses`, and the case "the same with one relay peer" of `TestLeaderActsOnTheNodeThatFailedPathsHaveInCommon`.
