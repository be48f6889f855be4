# An index that was rebuilt from an incomplete copy stayed short

**Found by** a model tester, as a lead from reading. A test on real processes then reproduced it.

**How it showed.** An index was corrupt while a segment was missing, as in a copy of the storage that is still running. The rebuilt index omitted that segment for good.

**Cause.** Nothing compared the index with the segments afterwards.

**Fix.** A manifest or an export makes the recording due if its segments exceed the indexed size, so the finisher indexes it again.

**Rejected, by reading.** Rebuilding only from complete segments, as for a missing index: one lost segment would then block the rest for good.

**Cost.** One more listing of the recording per manifest. `recording_ready` repeats, and the retention starts anew. The request that finds the segments still gets the short index.

**Test.** `TestIndexThatWasRebuiltFromAnIncompleteCopyGetsTheLaterSegments`.
