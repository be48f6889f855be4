# restore-hold-omits-zone

**Found by** a model's review of the journal, by reading.

**How it showed.** A restored store served while a zone's controllers were unreachable, if the backup had no node in that zone. Forwarders that had started there after the backup could still have sent media.

**Cause.** The hold awaited only the fences of the backup's nodes.

**Fix.** During the hold, the leader adds one fenced marker per zone to the members that it reads from the store. A marker expires like a node: once the zone's controllers have applied the new generation, or the zone is fenced.

**Cost.** A stopped overflow zone needs a zone fence, which is shorter than the default `lease.outage_duration`. One of two home zones that is down blocks a restored store also if it had no nodes, until it is declared lost.

**Test.** `TestRestoreWaitsForZoneWithoutNodesInTheBackup`.
