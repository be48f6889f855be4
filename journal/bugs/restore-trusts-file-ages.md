# A restore trusts the ages of the log files

**Found by** a model's review of the journal. It is open.

**How it shows.** Four of five members start without the restored one and acknowledge writes, and then all stop. If the restored member's log is touched, or a clock steps, its backup replaces those writes.

**Cause.** The members decide [by the logs' ages](restore-applies-late.md) whether the others have written since the restore.

**Options, on paper.** `restore` runs while the others are stopped, so nothing but a clock orders it against their writes: their disks are the same whether they ran before it or after it. A note that they ran without that member is also true if it was down before the restore. A time inside the log would survive `touch`, but neither a clock step nor a touch of the others' logs. The next idea is to let the operator confirm a restore while the members wait, which changes the documented steps.

**Test.** `TestTouchedLogDoesNotReviveSupersededRestore` is expected to fail.
