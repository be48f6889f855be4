# A repeated retention let a restore delete media

**Found by** the model tester `verify-recording-3`, on real processes with a recording that was aged by SQL.

**How it showed.** `recording retention --set 90d` repeated the current value, as a configuration script does. A backup, a change to 365 days and the loss of the host followed. The restored cluster had 90 days, and deleted the older media.

**Cause.** The finisher logged a change only if the value differed. A change that `retention-log` lacks counts as the newest, so the restored one replaced the 365 days.

**Fix.** The finisher also compares the log after each new record of the fleet's audit log.

**Rejected.** Ordering the changes by their revisions: a rehearsal's or a fast clock's higher revision would override every later change.

**Limits.** A backup's last change is still unlogged if the next one followed before any gateway of this version reached the storage.

**Cost.** One index lookup per poll, and one listing after each poll that finds a new fleet record.

**Test.** `TestRestoredRepetitionOfARetentionDoesNotReplaceALaterChange`.
