# etcd-metadata-is-unverified

**Found by** the model tester `t-ops`, by reading.

**How it showed.** A start accepted a copy with a flipped bit in etcd's member records, Raft configuration or compaction revisions.

**Cause.** They have no checksum, and the comparison covers only revisions.

**Fix.** A start checks the member IDs, peer addresses and voters against the cluster file, and that no compaction follows the last revision. etcd would raise its revision to such a compaction. etcd's version strings remain unchecked.

**Cost.** A few reads per start.

**Test.** `TestFlippedBitInEtcdMetadataIsDetected`.
