# mixed-mass-silence-is-fenced

**Found by** the model tester `tester-core`.

**How it showed.** Two forwarders and two gateways that paused together for 2 s were all fenced.

**Cause.** A gateway's silence is scaled by its longer lease, so it became late only after the forwarders' fence.

**Fix.** Voters also report the nodes that would be late with the shortest lease. Those count toward a mass suspicion while another node is overdue. An earlier leader ignores the new field.

**Cost.** A forwarder that fails while over a third of its zone is stalled, gateways included, waits for the mass suspicion: 1 to 4 s (calculated).

**Test.** `TestForwardersAndGatewaysThatPauseTogetherResumeInPlace`.
