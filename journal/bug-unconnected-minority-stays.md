# unconnected-minority-stays

**Found by** the model tester `tester-second`, as a part of one-client-refutes-outage.

**How it showed.** If a forwarder loses its path to at most half of a class, those members have no media until it returns.

**Cause.** A meeting moves only if most of its members complete no handshake. Fewer look like students behind a firewall.

**Fix.** Open, not attempted.

**Test.** `TestMinorityThatDoesNotReachItsForwarderIsReported`, expected to fail.
