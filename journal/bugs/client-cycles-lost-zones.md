# client-cycles-lost-zones

**Found by** the model tester `tester-core`.

**How it showed.** After the loss of two zones, a client alternated between two dead gateways until its member expired.

**Cause.** To leave a silent zone, both clients skipped every gateway whose zone was unknown, and so all configured ones.

**Fix.** They skip only the gateways that are known to be in that zone.

**Cost.** One timeout for each configured gateway of the lost zone that is tried. Not measured.

**Test.** `TestTryConfiguredGatewaysWhenAllAnnouncedZonesAreSilent`, `web/test/connection.test.js`.
