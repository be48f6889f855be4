# shard-add-copies-corrupt-record

**Found by** the model tester `core-6`.

**How it showed.** One bit of a schedule flipped in the source leader's database, and `shard add` ran before the next checkpoint. The new shard had the corrupt record, the source deleted its intact copies, and only a restore made the shard available.

**Cause.** The seed was the only copy of a store that came from ordinary reads. The new members then computed a valid checkpoint over it.

**Fix.** The seed comes from a verified checkpoint and the checksummed log after it, with the code of backups. After a corrupt export, the next member is tried. That also covers keys and values without a checksum.

**Cost.** See [large-shard-addition-never-ends](large-shard-addition-never-ends.md).

**Test.** `TestSeedAvoidsSourceMembersWithFlippedBit`.
