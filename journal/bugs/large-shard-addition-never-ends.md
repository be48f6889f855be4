# large-shard-addition-never-ends

**Found by** the model tester `shards`.

**How it showed.** With 800,000 schedules and 80 ms between zones, `shard add` froze every meeting without end.

**Cause.** Each new member read the source in linearizable pages of 1,000 keys, at two round trips each, and discarded its copy after 2 minutes.

**Fix.** A new member streams the source's export, as a start does, from a member in its own zone if there is one. Only 15 s without a message end that stream. With the tester's script, a request waits for 24 s. With 2.5 million schedules it waited for 48, 59 and 94 s, with all processes and other tests on four shared cores.

**Second cause.** In one such run, the deletion of the moved keys had not ended after 15 minutes, in which the global group changed its leader twice. The leader read each page through its embedded client, for which etcd counts all remaining keys while it blocks commits. It now reads them over the network, where the count is omitted. The gain of that change alone is unmeasured: the next run was stopped 9 minutes into the deletion.

**Third cause.** Each 1,000 keys took a read and then a deletion, at least 7 minutes of round trips in all, during which backups are refused. One read now has 8,000 keys, whose eight deletions run concurrently. With 2.5 million schedules and 80 ms, on four cores that also ran other tests, meetings waited for 79 s and the deletion took another 169 s. The leader stayed, a teacher's requests took 0.3 s at p50 and once 3.6 s, and a backup succeeded afterwards. A second addition then took 244 s in all. No test in CI has such a store.

**Cost.** A new member needs disk space for its largest source during the copy, and receives the keys that do not move too.

**Test.** `TestSeedAvoidsSourceMembersWithFlippedBit` shows that the seed comes from the export, and `TestShardMeetingsOnRealCluster` that additions keep all meetings.
