# A second restore left a present member's session ended

**Found by** the model tester `operator-9`.

**How it showed.** An older backup was restored, and then the newest one. A member of only the newest one resumed, but its session stayed ended as `unknown`, and its leave reached neither the attendance nor the webhook.

**Cause.** The second reconciliation took the end that the first one had inferred for a real one.

**Fix.** It opens a session again that has ended only as `unknown`, if a roster has its member.

**Cost.** The webhook gets two leaves for that session, the real one last. A member who leaves while the database is down, before that reconciliation, keeps the `unknown` end.

**Test.** `TestRestoreOfNewerBackupReopensSessionThatAnOlderOneEnded`.
