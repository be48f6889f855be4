# blocked-relay-port-fences-peer

**Found by** a model developer, while fixing relay-fault-fences-wrong-end.

**How it showed.** If only a forwarder's relay port is blocked, its healthy peer is fenced first, and video returns after about 13 s.

**Cause.** One failed relay has two ends, and the probes that tell them apart both succeed if only the relay port is blocked.

**Fix.** Open after an attempt; see bug-relay-fault-fences-wrong-end.md.

**Test.** `TestBlockedRelayPortFencesNoPeer`, expected to fail.
