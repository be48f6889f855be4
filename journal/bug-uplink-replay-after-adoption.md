# uplink-replay-after-adoption

**Found by** a model that reviewed the adoption code.

**How it showed.** A keyframe from before an adoption, replayed from the client's address before its next packet, reaches viewers as new.

A replayed RTCP packet also moved the transport to another address.

**Cause.** The successor had the keys, but not the indexes that its predecessor had accepted.

**Fix.** RTCP moves an adopted transport only once its sender has given feedback on one of the successor's own SSRCs, which no earlier packet can name. A forwarder also reports its publishers' SRTP indexes every 3 s, and the successor rejects lower ones.

**Open** for media after the last report. A crashed forwarder cannot report its last indexes, and a page cannot read the browser's. A full fix needs new uplink SSRCs or keys at each adoption, which changes the protocol for all clients. That was not tried.

**Cost.** One more control event per 3 s for each member that sends media; not measured. The field is additive, and earlier releases neither report nor apply it. An adopted client that receives no media changes its address only by a connectivity check.

**Test.** `TestReplayedRTCPDoesNotMoveAdoptedTransport`, and `TestSuccessorRejectsReplayedUplinkPackets`, whose case `index after the last report` is expected to fail.
