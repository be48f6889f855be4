# log-contradicts-intact-source

**Found by** the model tester `t-data`.

**How it showed.** A member whose database had lost its last entry contradicted the intact leader, and the store stayed down.

**Cause.** A regression of the comparison with logs: it used only the entries after the database's position.

**Fix.** It uses the whole log.

**Test.** `TestFlippedBitOfLastWritesIsFoundInOtherLogs/damaged_peers`.
