# relay-fault-fences-wrong-end

**Found by** a model review of the fix of two-unreachable-forwarders.

**How it showed.** A forwarder was cut off from all others while it had one relay peer. That healthy peer was fenced.

**Cause.** One failed path does not show which end is at fault.

**Fix.** A forwarder with a suspect probes its witnesses, and reports if none answers. With real processes, only it was fenced, and video returned after 4.6 s. The probes first left from the lease socket; see blocked-relay-port-fences-peer.md.

**Cost.** Up to 12 datagrams per renewal while a complaint lasts.

**Test.** `TestPeerProbesDetectIsolationAndAffectNoLease`, `TestLeaderActsOnTheNodeThatFailedPathsHaveInCommon`.
