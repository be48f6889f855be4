# corrupt-key-read-until-checkpoint

**Found by** a model's review of [the journal](../store-checkpoints.md). Open.

**How it shows.** A bit flips in a key or a text value in a running member's database. The member serves it until the next checkpoint stops it, within 10 to 20 s. A node that reads its snapshot from that member in those seconds keeps the wrong key until its next snapshot.

**Cause.** Only records have a checksum. etcd returns the key that it finds in the database, without comparing it with its index.

**Not attempted.** A checksum of key and value in every value needs a rewrite of all keys, and guards compare some text values. Reading each snapshot from two members and comparing them is the next idea, at twice the cost of a start.

**Test.** `TestRunningMemberServesNoFlippedKey` is an expected failure.
