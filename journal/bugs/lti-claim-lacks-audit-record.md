# lti-claim-lacks-audit-record

**Found by** a model's review of [restore-swaps-lti-courses](restore-swaps-lti-courses.md), as a lead. It was in no release.

**How it showed.** In a test, the first launch of a course failed because its meeting's shard was down. The next launch succeeded, and the audit log never got the record from which a restore recovers the course's owner.

**Cause.** Only the request that wrote the claim wrote its record.

**Fix.** The claim's transaction also writes a key under `unaudited-courses/`. Each launch that finds it writes the record before it succeeds, and then deletes the key.

**Rejected.** Writing the record first: a deployment that then loses the claim would be the last in the log.

**Cost.** One read per course and gateway, and one write per course.

**Test.** `TestLaterLaunchRecordsClaimWhoseAuditFailed`.
