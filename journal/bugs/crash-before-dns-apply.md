# crash-before-dns-apply

**Found by** the model tester `verify-control-2`, from an earlier lead.

**How it showed.** The DNS record of one global controller or shard member moved to a new host. Before `cluster apply`, the two other members crashed. Their group had no leader 25 s later, although all three voters ran with their data, and `apply` needs one. After a crash of all three, putting the record back did not help those that had already restarted.

**Cause.** A starting member asked for logs only at the addresses that its cluster file resolved to at its start, and at those of the last change of the topology. A cluster that had never changed had no such record.

**Fix.** Each start records the addresses of the group's members in `started-peers.json`, and the next start asks there too. Addresses outside the group are dropped. The three cases then recovered in 0.3 to 2.7 s.

**Cost.** After a restore into the same data directories with other addresses, each round of the first start waits up to 5 s for the earlier ones.

**What remains.** If the member's previous address is gone, the group lacks that member, as docs/store.md describes. A member that has just lost its disk has no record.

**Test.** `TestMembersFindPeerWhoseNameNowResolvesToAnotherHost`.
