# corrupt-key-read-until-checkpoint

**Found by** a model's review of [the journal](../store-checkpoints.md).

**How it showed.** A bit flipped in a key or a text value in a running member's database. The member served it, and evaluated guards on it, until the next checkpoint stopped it after 10 to 20 s.

**Cause.** Only records have a checksum. etcd returns what it finds in the database.

**Fix.** A member keeps a CRC of each revision in memory, from its write, or from a scan after a start or a Raft snapshot, which have just verified the database. A wrapper of etcd's backend compares every revision that etcd reads. A request without writes then fails, and the member keeps its vote. A write's guard and a watch cannot fail, so there the process exits. etcd has no option for the wrapper, which is installed by reflection while no transaction or compaction runs. Only the checkpoint covers the time until that scan has ended.

**Earlier attempts.** Followers compared their snapshots with the member's index, which covered only keys and made them 10 to 27% slower. That is removed. Exiting at every corrupt read took the quorum from two running members of three, and with it the backup.

**Rejected.** On paper: a checksum within each value needs a rewrite of all keys, which changes the outbox's versions. A check of the responses misses the guards.

**Cost.** One map entry per revision. `BenchmarkCommit` took 52 to 60 µs per separate write instead of 45 to 51, and 54 to 63 µs per grouped one instead of 56 to 86, in three alternations on four vCPUs of a busy machine. The format is unchanged.

**Test.** `TestRunningMemberServesNoFlippedKey`, `TestRunningMemberUsesNoFlippedValue`, `TestInProcessClientReadsNoFlippedValue`, `TestFollowerKeepsNoFlippedKey`.
