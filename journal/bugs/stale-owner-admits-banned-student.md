# stale-owner-admits-banned-student

**Found by** the model tester `core-7`.

**How it showed.** A lesson's owner was cut off from the global leader, but reached its shard. Until its replacement 5 to 6 s later, it admitted a student whom an acknowledged edit banned, took the newcomers of an added lesson, and refused the links of an imported one.

**Cause.** The owner decided on its copy of the assignment, and a join's commit is guarded only by the owner epoch and the roster version.

**Fix.** The leader [stores the assignments before it answers](stale-owner-refuses-imported-lesson.md). The owner holds each new session until a linearizable read of its assignment has finished that started after the join, and takes newer lessons from it. A newcomer who was routed by the older lessons is redirected. A meeting has one read in flight, which its joins share. Resumes need none.

**Other designs, not built.**

- A guard on the assignment's version in the join's commit: every change of forwarders would fail that guard, and the store skips guards unless a write raises its barrier.
- An acknowledgement by the owner before the API answers: it costs joins nothing and would cover members too, but an import would wait for each failed owner, and each new leader would need every acknowledgement again.
- A read in the router: a join that is repeated on its connection does not pass it.

Members and the lobby needed [a further fix](stale-owner-keeps-banned-member.md).

**Cost.** Each new session waits for one or two reads of its shard. The simulator omits that read. It tripled the CPU time of a refused retry, so a retry that the cached capacity refusal answers skips it (`TestCapacityRefusalAnswersRetryWithoutReadOfAssignment`).

**Tests.** `TestAcknowledgedBanHoldsAtOwnerThatIsCutOffFromLeader`, `TestOwnerThatIsCutOffFromLeaderTakesNoNewcomerOfAddedLesson` and `TestImportedLinkWorksAtOwnerThatIsCutOffFromLeader` fail without the read. The finder's scripts pass on real processes, in all four cases.
