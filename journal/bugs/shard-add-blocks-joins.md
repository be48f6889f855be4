# shard-add-blocks-joins

**Found by** a model's review of the journal, and by the model tester `shards` as a lead. Open.

**How it shows.** The moving meetings keep their media, but take no request until the new shard serves. That grows with the timetable ([figures](large-shard-addition-never-ends.md)). If one of three new members fails meanwhile, they wait until it, or an empty machine with its addresses, runs. An addition cannot be canceled.

**Cause.** The sources refuse those meetings' writes before the copy. The copy then starts as any stopped group does, with three of three members.

**Rejected.** Two members with only the copy cannot know that the third has not committed with one of them, whose disk was then rolled back. The global group's state `copying` does not exclude that, because gateways commit to the shard before that state ends.

**Not attempted.** A copy before the freeze, followed by the source's log, would shorten the wait. A cancellation needs a shard count that can fall, which every guard and client excludes.

**Test.** `TestNewShardStartsWithoutItsThirdMember` is an expected failure.
