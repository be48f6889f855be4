# dashboard-counts-recorder

**Found by** a model tester of the pages, in Chromium.

**How it showed.** During a recording of 55 members, zones, forwarders, failovers and the join rate counted 56.

**Cause.** A forwarder reports its transports, and a gateway counted each join.

**Fix.** The report also has the number of recorders, which the leader's status subtracts. Placement still counts them. A recorder's join is in no join metric.

**Cost.** One field in a forwarder's load report.

**Test.** `web/test/dashboard_recording.test.js`.
