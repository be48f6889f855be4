# A restore trusted the ages of the log files

**Found by** a model's review of the journal.

**How it showed.** Four of five members started without the restored one and acknowledged writes, and then all stopped. If the restored member's log was touched, or a clock stepped, its backup replaced those writes.

**Cause.** The members decided only [by the logs' ages](restore-applies-late.md) whether the others had written since the restore.

**Fix.** A restore needs all members stopped, so any later write follows a start without the restored one. A member that starts so records the absent name before it votes, and then counts as having written after that member's restore. It deletes the name once that member answers without a pending restore. The ages still cover members that were only unreachable during the restore.

**Rejected.** On paper: a time inside the log, which survives `touch` but no clock step; and a confirmation by the operator, which changes the steps. The record was first rejected too, because it also holds if the member was down before the restore. That error is safe, and [a second restore succeeds](absent-member-blocks-restore.md).

**Cost.** If four members have started without the fifth, and it has not run since, the first restore on it is refused. One field in the recovery protocol, and the file `absent-members.json`.

**Test.** `TestTouchedLogDoesNotReviveSupersededRestore`, `TestRestoreAppliesOnMemberThatHasReturnedSinceStartWithoutIt`.
