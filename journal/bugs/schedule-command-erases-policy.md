# schedule-command-erases-policy

**How it showed.** `galemeet meeting schedule` with a new size dropped the lesson's bans and lobby, and a banned student joined.

**Cause.** The only write replaced the whole record, and the command had no flags for the policy.

**Fix.** A write can carry a field mask, which the leader applies to the committed record. The command sends the flags that were given, and `PATCH` the fields of its body. Reading and rewriting in the command would have lost a portal's concurrent edit.

**Test.** `TestPartialUpdateKeepsOtherFieldsAndMoveKeepsIDAndDuration`, `TestManageLessonsOnRealCluster/EditAndFilter`.
