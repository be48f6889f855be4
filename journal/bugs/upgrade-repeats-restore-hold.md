# upgrade-repeats-restore-hold

**Found by** the model tester `t-store`.

**How it showed.** A store was restored by this version, run by 476af7e, and upgraded while idle. Joins then failed for 59 s.

**Cause.** A regression: every restore wrote `c/restore-hold`, which 476af7e does not delete.

**Fix.** Only a backup without registered nodes gets the key. 476af7e does not hold for such a backup, so a later hold repeats none.

**Test.** `TestRestoreWithRegisteredNodesWritesNoHoldKey`.
