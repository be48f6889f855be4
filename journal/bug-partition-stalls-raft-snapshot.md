# partition-stalls-raft-snapshot

**Found by** a model developer and a model tester, by reading.

**How it showed.** The connection of a Raft snapshot went silent. Its follower had not caught up after 20 s, although new connections worked.

**Cause.** etcd's sender has no timeout, and Raft sends that follower no entries until TCP resumes or ends the transfer.

**Fix.** Open, not attempted for lack of time. The streams' read timeout does not fit: the receiver is silent while it saves and compares the copy.

**Test.** Expected to fail, unless the leader changes: `TestLeaderRepeatsSnapshotAfterSilentTransfer`.
