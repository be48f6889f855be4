# One flipped bit in a page's element count deleted records on all members

**Found by:** the model tester `tester-second`.

**Symptom:** After a bit was cleared in a leaf page's count on the member with the highest log, a revoked token worked again. No damage was logged.

**Cause:** The comparison asked only about revisions that the copy had, and a shorter page is valid.

**Fix:** Each request names the range that it covers, and a member returns its further revisions in that range. It omits those that the copy's compaction may have deleted, and abstains if its database ends before that compaction. It reports the revision after the copy's last only if its additional log entries, at one revision each, cannot explain it. Two reports mean damage. A member that has checked a revision and does not report it overrules the others.

**Attempts:** The first test of the last page passed without the fix; it fails with a larger bucket. A database does not record which log entry wrote a revision. So the loss of a copy's last N revisions goes unnoticed if the other databases are ahead by N entries that wrote nothing. `TestMissingLastRevisionIsDetectedByLaterDatabases` shows that as an expected failure.

**Cost:** Additive fields in `ReadChecksums`, and one range scan per request; not measured. A missing revision that only one member reports blocks the start, as a differing one does.

**Test:** `TestTruncatedPageWithHighestLogReplacesNoCopy`, `TestMissingRevisionIsAttributedToItsDatabase`. Against false reports: `TestAllIntactStatesOfOneHistoryAgree`, `TestRunningMembersAgreeDuringWritesAndCompactions`, `TestMemberWithoutSupersedingRevisionIsOutvoted`.
