# A recorder's backlog took the database's reserve

**Found by** the model tester `operator-8`.

**How it showed.** On a full disk with running recordings, the first `recording delete` released `history.db.reserve`. The recorder's waiting segments took that space at once, so this and every later deletion failed.

**Cause.** Segments used a disk to its last byte.

**Fix.** A directory takes no segment that would leave under 32 MiB, the size of that reserve. Indexes and logs still use the rest.

**Cost.** 32 MiB of each disk with recordings or a spool, and one `statfs` per object.

**Test.** `TestErasureAndPruneWorkRepeatedlyOnAFullDisk`.
