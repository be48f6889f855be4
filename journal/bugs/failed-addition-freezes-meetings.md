# failed-addition-freezes-meetings

**Found by** the model tester `verify-control-2`. Open.

**How it shows.** Two of three new members were killed just after `shard add` had begun. The moving meetings took no change or join, although their previous group still had all their data. They resume once a majority of the new members runs, with any disks; after a restart of one that has begun its copy, all three must answer.

**Cause.** The sources refuse those meetings' writes from the first step on, and no step undoes that.

**Not attempted.** A cancellation must prove that the new shard has never accepted a write, and lower the shard count in every source, gateway and leader. The first could be a key in the global group that members and the cancellation compete for, like [the claim of a first start](shard-add-blocks-joins.md). But guards and clients rely on a count that only grows within a generation. [A check before the first step](blocked-addition-freezes-meetings.md) now excludes the faults that exist in advance.

**Test.** `TestMeetingsResumeAfterNewShardLosesItsMajority` is an expected failure.
