# saved-request-reports-error

**Found by** the model tester `clients`.

**How it showed.** `Leave` and `end` returned an error if their acknowledgement was lost.

**Cause.** The retry needed a resume, which an ended session refuses.

**Fix.** The refusal has `last_request`, from which both clients take the outcome, and the connection also answers a repetition. Without that field, an unanswered request ends as unknown.

**Cost.** Not measured.

**Test.** `TestEndedSessionReportsItsLastRequest`, `TestReportOutcomeOfRequestWhoseAnswerWasLost`.
