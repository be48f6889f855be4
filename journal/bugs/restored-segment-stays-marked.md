# A restored segment kept its gap in the manifest

**Found by** the model tester `clients-9`.

**How it showed.** After a corrupt segment was restored, the manifest still had its `freeze`.

**Cause.** The gateway cached the result of its last read of each cluster.

**Fix.** A manifest reads each extent again that has a lost cluster and is stored.

**Cost.** While a segment stays corrupt, each manifest reads it.

**Test.** `TestPlaybackContinuesAfterALostSegmentAndMarksIt`.
