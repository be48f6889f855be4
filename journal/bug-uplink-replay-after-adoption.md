# uplink-replay-after-adoption

**Found by** a model that reviewed the adoption code.

**How it showed.** A keyframe from before an adoption, replayed from the client's address before its next packet, reaches viewers as new.

**Cause.** The successor has the keys, but not the indexes that its predecessor has accepted.

**Fix.** **Open.** A crashed forwarder cannot report its last indexes, and a page cannot read the browser's. Periodic reports would only shorten the span that can be replayed. A full fix needs new uplink SSRCs or keys at each adoption, which changes the protocol for all clients. Neither was tried.

**Test.** `TestSuccessorRejectsReplayedUplinkPackets`, expected to fail.
