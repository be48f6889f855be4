# start-policy-revokes-permission

**Found by** the model tester `tester-lessons`.

**How it showed.** An acknowledged `allow_to_speak` for a waiting student was void when the lesson began.

**Cause.** The start policy's `mute_all` ran as a later action.

**Fix.** The start keeps the permissions that were given between lessons, as many as fit in its commit (thousands).

**Cost.** One pass over the records per scheduled lesson. Not measured.

**Test.** `TestStartPolicyKeepsPermissionGivenBeforeLesson`.
