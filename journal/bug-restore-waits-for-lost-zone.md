# restore-waits-for-lost-zone

**Found by** the model tester `operator`, as a hold that repeated.

**How it showed.** With one of two home zones lost, a restored store serves nothing until that zone returns or leaves the cluster file.

**Cause.** Of two home zones, one cannot fence the other.

**Fix.** Open, not attempted. Serving would let a cut-off zone's stale forwarders send.

**Test.** `TestRestoredNodesExpireWithOneOfTwoHomeZonesLost`, expected to fail.
