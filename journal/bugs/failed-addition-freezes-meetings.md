# failed-addition-freezes-meetings

**Found by** the model tester `verify-control-2`.

**How it showed.** Two of three new members were killed just after `shard add` had begun. The moving meetings took no change or join, although their previous group still had all their data.

**Cause.** The sources refused those meetings' writes from the first step on, and no step undid that.

**Fix.** An addition begins as `cancelable`, and one comparison in the global group decides it. A member changes that state before it first starts on the copy, which a majority then holds. The leader deletes the state and the shard's record once no majority remains of members that answer and do not keep failing. So a canceled shard has never answered a request, and a client that still routes to it loses only time.

- The next term's fences delete the record in the sources. Each record has a random ID, so a source that missed the cancellation gets the next addition's record before anybody copies from it.
- A client that learns of a shard follows its addition until that is decided, and lowers its count after a cancellation.
- Each copy is registered in the global group before its installation, until its commit. A returning member thus tells a canceled copy from a restored backup, and counts it as an empty disk, also on its peers.
- The first member repeats a canceled addition, so it still completes after a crash without the command. Three attempts bound the waits that a lasting fault causes.
- A member that restarts during the copy keeps the right to start with a majority. Before, it needed all others.

With 2.5 million schedules and 80 ms between zones, on four cores, two members were killed 15 s into the copy. A request waited 4.5 s from then on. After their restart the addition began again by itself, and a request waited 66 s for it.

**Failed attempt.** The controllers first put each moved schedule back into their index. At that size no term started for 50 s. They now keep the previous index, a copy-on-write tree.

**Rejected.** Committing only after the shard has served: members would have to refuse clients while they run, and discard a running store, and a lost majority just after the commit would remain. A timeout for the copy: it has [failed before](large-shard-addition-never-ends.md). Canceling at the command's timeout: the released manual tells operators to repeat the command to wait.

**Cost.** Each cancellation starts a new leader term. A controller keeps the moved schedules in memory until their deletion begins. A new member that returns after 3 s copies again. `ShardRecord` has two new fields, `StoreRecovery` a new method, and the global group the keys `canceled-shard-addition` and `shard-seeds/`.

**What remains.** A majority that is lost after the commit stops the shard, as it stops any group. A member that hangs on its disk but answers [was not detected](stalled-copy-blocks-meetings.md).

A client keeps a canceled shard's addresses until the stored topology has that shard, which the leader writes right after the commit. Those members have never answered, so that costs only time. On real processes, all three members were replaced after a cancellation: two gateways then served a change and two new meetings within 0.3 s of the command's end.

**Tests.** `TestMeetingsResumeAfterNewShardLosesItsMajority`, in which a change waits 3.2 s, `TestMajorityNeverStartsOnSeedOfCanceledAddition`, `TestMirrorRegainsMovedSchedulesAfterCanceledAddition` and `TestAdditionFailsIfItsMembersAnswerButCannotCopy`.
