# partition-stalls-raft-snapshot

**Found by** a model developer and a model tester, by reading.

**How it showed.** The connection of a Raft snapshot went silent. Its follower had not caught up after 20 s, although new connections worked.

**Cause.** etcd's sender has no timeout, and Raft sends that follower no entries until TCP resumes or ends the transfer.

**Fix.** The leader aborts a transfer that has been idle for 5 s if its Raft streams to that follower have failed or reconnected since the transfer began. Raft then repeats it on a new connection. Idleness alone does not suffice, because the receiver is silent while it saves and compares the copy.

With members as processes and `nft` dropping the follower's peer port for 35 s during a transfer of 60 MB, the follower caught up 1.5 s after the partition, against 18 and 21 s before (two runs each).

**Cost.** A stream that reconnects during a transfer causes a needless second one if the receiver's verification takes over 5 s.

**Test.** `TestLeaderRepeatsSnapshotAfterSilentTransfer`. It used to expect only a write through the follower, which etcd refuses after a snapshot until another entry is applied; in a cluster, the clock reports supply one every 2 s. It now expects a linearizable read through the follower, and that write after another member's, within the same 20 s.
