# corrupt-key-read-until-checkpoint

**Found by** a model's review of [the journal](../store-checkpoints.md). Partly fixed.

**How it shows.** A bit flips in a key or a text value in a running member's database. The member serves it until the next checkpoint stops it, within 10 to 20 s. A node that reads its snapshot from that member in those seconds kept the wrong key until its next snapshot.

**Cause.** Only records have a checksum. etcd returns the key that it finds in the database, without comparing it with its index.

**Fix.** A node compares each snapshot that it follows with the keys and revisions in the member's index, which is in memory. While they differ it repeats the read, until the checkpoint stops that member.

**Failed attempt.** Moving to the next member at once: the client's probe selects the leader again before the next read.

**Still open.** Single reads, a watch that catches up from the disk, and text values. The index has no values, and the comparison would double the requests of a takeover. A checksum in every value needs a rewrite of all keys, and guards compare some text values.

**Cost.** A snapshot of 500,000 keys took 3.6 to 4.0 s instead of 3.1 to 3.2 s, in three alternations on four busy vCPUs.

**Test.** `TestFollowerKeepsNoFlippedKey`. `TestRunningMemberServesNoFlippedKey` is an expected failure.
