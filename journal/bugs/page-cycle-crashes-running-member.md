# page-cycle-crashes-running-member

**Found by** a model tester, by reading.

**How it showed.** A running member whose branch page names itself as a child ends with a stack overflow when it answers a comparison.

**Cause.** bbolt's search recurses without a limit, and Go cannot recover from that. etcd's own reads use the same search.

**Fix.** None; the bug is open. The comparison is gone, and a checkpoint's scan uses the same search. A check there would leave those reads. With the same damage and no comparison, the member overflowed its stack in etcd's `scheduleCompaction`, which runs every minute.

**Failed attempt.** A copy of bbolt 1.5.0 with a limit of 64 levels in its search ended the member too, with that limit's panic. The search returns no error, and etcd ends the process itself if a revision is missing, so neither library could pass one up. A member with a corrupt database must also stop, as it does at a checkpoint, so a fix would change only the message. After a restart the member replaces its database (`TestMemberWithCyclicBranchPageCatchesUp`).

The [checksums of revisions](corrupt-key-read-until-checkpoint.md) do not help either: they check what the search has returned. No answer is wrong and no write is lost, so the crash is the required stop of a corrupt member.

bbolt 1.5.1 has the same `cursor.go`, so an update changes nothing.

**Test.** `TestRunningMemberSurvivesCyclicBranchPage` is an expected failure. Its read had a timeout, which could end before a busy machine had filled Go's stack limit of 1 GB; the member would then have seemed to survive. The read now waits, and the limit is 16 MB.
