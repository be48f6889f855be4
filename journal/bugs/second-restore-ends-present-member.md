# A second restore left a present member's session ended

**Found by** the model tester `operator-9`.

**How it showed.** An older backup was restored, and then the newest one. A member of only the newest one resumed, but its session stayed ended as `unknown`, and its leave reached neither the attendance nor the webhook.

**Cause.** The second reconciliation took the end that the first one had inferred for a real one.

**Fix.** It opens a session again that has ended only as `unknown`, if a roster has its member. A member who left before that reconciliation, as during an outage of the database, still kept the `unknown` end. So the insertion of a real leave now replaces such an end too.

**Cost.** The webhook gets two leaves for that session, the real one last. A batch with a leave of a finished session takes three more statements. That was not measured.

**Test.** `TestRestoreOfNewerBackupReopensSessionThatAnOlderOneEnded`, `TestLeaveBeforeReconciliationReplacesUnknownEnd`.
