# resume-stays-in-cut-off-zone

**Found by** the model tester `t-failover`, by reading.

**How it showed.** In unit tests, a client that a cut-off zone had disconnected tried that zone's other gateways first.

**Cause.** Both clients skipped their silent forwarder's zone only after a heartbeat timeout.

**Fix.** They also skip it when the gateway asks them to use another one.

**Cost.** None known.

**Test.** `TestLeaveAZoneThatClosesTheConnectionDuringSilence`, and its counterpart in `connection.test.js`.
