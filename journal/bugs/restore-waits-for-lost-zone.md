# restore-waits-for-lost-zone

**Found by** the model tester `operator`, as a hold that repeated.

**How it showed.** With one of two home zones lost, a restored store serves no meeting until that zone returns or leaves the cluster file.

**Cause.** Of two home zones, one cannot fence the other.

**Fix.** No automatic one keeps the other promises. One of two home zones keeps its leases without any message from outside, for as long as a partition lasts. The restored store therefore sees the same whether that zone is lost or still forwarding. If it is forwarding, any meeting may have moved there after the backup, to an incarnation that the backup lacks, so any assignment would omit a forwarder that sends.

| Attempt | Why it fails |
|---|---|
| Expire the zone's nodes after a timeout | Its leases have no end: `TestOneOfTwoHomeZonesKeepsItsLeasesAlone` |
| Keep its forwarders in the assignments as abandoned, as without a restore | Neither the later incarnations nor their meetings are known |
| Require a majority for a zone lease, at once or after `lease.outage_duration` | Media would stop in every long partition of two zones, to spare one edit after a restore |

Only the operator knows that the zone has stopped, and says so with [`cluster apply --lost`](../topology-changes.md), which needs no restart. The leader logs that instruction.

That covers every meeting ID, because the zone may also carry meetings that began after the backup. During an ordinary hold on real processes, the API served tokens, the status and the audit log, and refused the lists of meetings and schedules. The argument does not require the refusal of schedules. They wait because the hold stops all of the leader's writes together; separating them was not tried.

**Test.** `TestRestoredNodesOfOneOfTwoHomeZonesExpireOnlyOnceItIsDeclaredLost` replaces an expected failure that demanded the unsafe timeout. `TestRestoredStoreServesOnlyOnceTheUnreachableZoneIsDeclaredLost` uses real processes.
