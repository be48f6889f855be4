# zone-partition-splits-class

**Found by** a model developer, while fixing wrong-report-splits-class.

**How it showed.** If a zone's partition also cuts most of a class off from it, the rest see only each other for up to 5 s.

**Cause.** Those who report silence move before the zone's lease ends, and the others cannot be reached until then.

**Fix.** Open, not attempted. Waiting for the zone's lease would break the promise that a lost zone's meetings move without that wait.

**Test.** `TestMembersWhoStillReachAPartitionedZoneStayWithTheirClass`, expected to fail.
