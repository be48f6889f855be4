# refused-retry-deletes-audit-record

**Found by** a model tester, by reading.

**How it showed.** If the leader's answer to a schedule or a drain was lost and the internal retry was refused, the caller got a final 400 or 404 and the audit record was deleted, although the change may have applied. The model tester `t-data` showed on real processes that the first fix missed a retry with a stale ticket (aborted-retry-deletes-audit-record).

**Cause.** The last attempt alone decided the result.

**Fix.** Such a request ends with 503 and keeps its record.

**Test.** `TestRefusalAfterUnknownOutcomeKeepsAuditRecord`.
