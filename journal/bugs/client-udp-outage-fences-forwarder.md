# client-udp-outage-fences-forwarder

**Found by** the model tester `tester-failover`.

**How it showed.** Most classes of one gateway lost UDP, and a forwarder that served another class was fenced. The fix of forwarder-without-egress had caused it.

**Cause.** The leader believed one gateway's majority, and ignored the clients that the forwarder reached.

**Fix.** A forwarder reports whether it has a connected client. While it has, silence is no evidence against it.

**Cost.** A forwarder that cannot send is fenced only after its last client has closed its transport or stopped sending. The fix also caused [one-client-refutes-outage](one-client-refutes-outage.md).

**Test.** `TestSilentClientsFenceNoForwarderThatServesOthers`.
