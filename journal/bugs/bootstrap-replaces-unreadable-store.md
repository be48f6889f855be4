# `bootstrap` deleted an unreadable store

**Found by:** the model tester `suspects`.

**Symptom:** With wrong permissions on all three databases, `bootstrap` created an empty store, and the next start deleted the old one.

**Cause:** Every read error was reported as an empty disk.

**Fix:** The status has the flag `unusable`, also for a database without a log. It counts as a lost disk for a start, and makes both the command and each gate refuse a bootstrap.

**Cost:** None.

**Test:** `TestBootstrapRefusesUnreadableStore`, `TestStartDecision`.
