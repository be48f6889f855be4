# A restore kept a corrupt history file

**Found by** the model tester `operator-8`, as a lead.

**How it showed.** Beside a SQLite file with a zeroed page of `ended_sessions`, `restore` succeeded and left that file in place.

**Cause.** It read only the cursors, which showed a newer history than the backup's.

**Fix.** It runs SQLite's `integrity_check`, and fails without a change if that finds an error. It does not replace the file, whose intact pages may have later events.

**Limits.** SQLite has no checksums, so a changed value in a valid page passes unless an index or [the backup](sqlite-has-no-checksums.md) has it too.

**Cost.** A restore reads the whole file once.

**Test.** `TestRestoreRefusesCorruptFileWhoseCursorsAreReadable`.
