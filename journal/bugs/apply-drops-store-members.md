# apply-drops-store-members

**Found by** the model tester `shards`, as second-apply-drops-store-members and undo-leaves-store-members-removed.

**How it showed.** A second `cluster apply` during an unfinished change, or its undo, printed "The change is complete". `cluster show` listed five global controllers, and three voted. A further apply found nothing to do.

**Cause.** A new target stores the union of the present and the previous target's members as present, so that clients reach all of them. The leader skipped each group whose stored list equalled the target. The plan also compared only records.

**Fix.** The stored topology has `unconfirmed_groups`: every group that an unfinished target has touched. The change ends only when etcd's member list of each equals the target. The plan reads the voters of all other groups, and adds a repair for each that differs, so applying the unchanged file repairs what b5090c41 has left. A wait for a learner now quotes why it is not ready, such as a removed member that needs a restart.

**Rejected.** To check every group in every change would block changes while one shard is down. To skip a group that does not answer would let one timeout report a false completion.

**Cost.** One stored field. A plan takes 3 s longer if a group does not answer, and then warns that its voters are unverified.

**Test.** `TestSecondApplyWaitsForTheMembersOfTheFirst`, `TestApplyRepairsGroupThatLacksAListedVoter`.
