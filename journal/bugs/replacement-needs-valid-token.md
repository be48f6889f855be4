# replacement-needs-valid-token

**Found by** the model tester `tester-clients`.

**How it showed.** A student whose link had expired could not rejoin after an outage beyond the member timeout.

**Cause.** Two documents disagreed: one promised the replacement without a condition, the other refuses every new session after `exp`.

**Fix.** No change of code. The reading that keeps people out holds, and docs/browser-client.md states the condition.

**Test.** None.
