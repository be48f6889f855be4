# raft-snapshot-spreads-damage

**Found by** the model tester `t3-ops`.

**How it showed.** One bit of the leader's database flipped while a follower was paused for over 5,000 writes. After a rolling restart, a schedule was lost on all three members. With the bit in a checksummed record, the store did not start.

**Cause.** The gate checked only the copies of a start. etcd sends its database to a follower that is behind its log, and that follower replaced its intact one. Two members then agreed on the damage.

**Fix.** The receiver verifies and compares the file before Raft sees it. If it is damaged, the receiver aborts the transfer and moves the leadership to a third member, which sends its own. etcd has no interface for this, so the check runs in a log call of its HTTP handler. The test fails if etcd changes that call. A proxy of the peer port was rejected, because it would delay every commit.

**Cost.** Catching up takes a verification longer, and up to 10 s more if the third member does not answer. If only one member contradicts the snapshot, the receiver stays behind and logs the key, like a starting member.

**Test.** `TestRaftSnapshotReplacesADatabaseOnlyIfItIsIntact`. The tester's script passes with a damaged key, record and page, one run each.
