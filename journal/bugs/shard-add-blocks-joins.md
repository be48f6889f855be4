# shard-add-blocks-joins

**Found by** a model's review of the journal, and by the model tester `shards` as a lead.

**How it showed.** If one of three new members failed during `shard add`, the moving meetings took no request until it, or an empty machine with its addresses, ran.

**Cause.** The sources refuse those meetings' writes before the copy. The copy then started as any stopped group does, with three of three members, because a disk may have lost votes and acknowledgements.

**Fix.** A member that has never run has lost none, and the global group now proves that. While the shard is being copied, a member without a log creates its own key there before it can vote. The process that has created it needs only Raft's majority. Any later process of that member follows the usual rule.

With 50,000 schedules on real processes, a request waited 3.2 s after a new member was killed, and 11.6 s after one was paused. Before, it had no answer after 40 s.

**Rejected.** The state `copying` alone proves nothing, because gateways commit to the shard before it ends. A key that only the members of such a start create would miss one that has joined a running leader and then lost its disk.

**Cost.** A shard member with an empty or just restored disk waits for the global group.

**What remains.** The meetings wait for [the copy itself](large-shard-addition-never-ends.md), as the manual says. The model tester `core-7` saw a silent member of the source add 5 s. Two failures among three new members [cancel the addition](failed-addition-freezes-meetings.md).

**Test.** `TestNewShardStartsWithoutItsThirdMember`, which also shows that a member that has voted and lost its disk waits.
