# A corrupt index made an intact recording unusable

**Found by** the model tester `operator-8`.

**How it showed.** With an empty index, the playback got 503 and the export failed for ever, although every segment was intact. An index that was still valid JSON was served with its changes.

**Cause.** Nothing compared an index with the digest in its name, and nothing wrote it again.

**Fix.** A read verifies the digest. After a mismatch, it fails and makes the recording due, so the finisher rebuilds the index. A directory now replaces an existing index, as S3 does.

**Limits.** A missing index is [rebuilt only from complete segments](lost-objects-block-playback.md), because a restored database can list a recording that was deleted. If the rebuilt index differs, as for a recording of b5090c41, `recording_ready` repeats and the retention starts anew.

**Cost.** One SHA-256 per read of an index, which has about 1 MB per hour.

**Test.** `TestCorruptIndexIsRebuiltFromTheSegments`.
