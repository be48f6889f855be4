# zone-fenced-after-partition

**Found by** the model tester `record`.

**How it showed.** When a partition of the global controllers ended, the zone that reconnected last was fenced.

**Cause.** The leader counted its own isolation as that zone's silence.

**Fix.** The silence counts from when a majority of the controllers answers again.

**Cost.** A zone that really is cut off is then fenced up to 5 s later.

**Test.** `TestLeaderDoesNotCountItsOwnIsolationAgainstAZone`.
