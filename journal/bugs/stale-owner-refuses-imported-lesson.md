# stale-owner-refuses-imported-lesson

**Found by** the model tester `core-7`.

**How it showed.** Right after an import's status 200, 3 of 40 teachers got `meeting_ended`, without a fault.

**Cause.** The leader answered at the schedule's commit, before it had stored the assignment that tells the owner.

**Fix.** It answers after the meeting's assignments are stored, together with their notifications. An owner that does not get the notification [reads them](stale-owner-admits-banned-student.md).

**Cost.** One more commit's latency for a schedule whose meeting has an assignment.

**Test.** `TestLinkWorksRightAfterItsImport`.
